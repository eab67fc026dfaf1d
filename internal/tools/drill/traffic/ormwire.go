package traffic

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// A protocol is the way in which a driver sends a statement that has parameters.
type protocol uint8

const (
	interpolated protocol = iota // as a simple query, with the values in its text
	unnamed                      // Parse to Sync, each time
	preparedOnce                 // a round trip for a named Parse, and from then on only Bind to Sync
	namedWhenHot                 // unnamed until its fifth use, when the Parse gives it a name
)

const hotUses = 5

// ormConn sends the messages of another language's driver. pgx only logs it in, and cleans up after errors.
type ormConn struct {
	*pgxConn
	framework *framework
	names     map[string]string // of its prepared statements, by their texts
	oldest    []string          // those texts, in order
	uses      map[string]int
	named     int
	ahead     []string // statements that go out with the next one
	owed      int      // ReadyForQuery messages
}

// answer is the last statement's rows, in text, and its tag.
type answer struct {
	rows [][]string
	tag  string
}

func (c *ormConn) queue(messages ...pgproto3.FrontendMessage) {
	for _, message := range messages {
		c.db.PgConn().Frontend().Send(message)
		switch message.(type) {
		case *pgproto3.Query, *pgproto3.Sync:
			c.owed++
		}
	}
}

// exchange sends what is queued, and reads every reply.
func (c *ormConn) exchange() (last answer, failure error) {
	server := c.db.PgConn()
	if err := server.Frontend().Flush(); err != nil {
		return last, err
	}
	for rows := [][]string(nil); c.owed > 0; {
		message, err := server.ReceiveMessage(context.Background())
		if err != nil {
			return last, err
		}
		switch m := message.(type) {
		case *pgproto3.DataRow:
			row := make([]string, len(m.Values))
			for i, value := range m.Values {
				row[i] = string(value)
			}
			rows = append(rows, row)
		case *pgproto3.CommandComplete:
			last, rows = answer{rows, string(m.CommandTag)}, nil
		case *pgproto3.ErrorResponse:
			failure = cmp.Or(failure, error(pgconn.ErrorResponseToPgError(m)))
		case *pgproto3.ReadyForQuery:
			c.owed--
		}
	}
	return last, failure
}

// command sends a statement of the driver's or the pool's own, such as BEGIN or SET.
func (c *ormConn) command(sql string) (answer, error) {
	if c.framework.extendedOnly {
		return c.send(unnamed, sql, nil)
	}
	return c.send(interpolated, sql, nil)
}

func (c *ormConn) send(how protocol, sql string, args []any) (answer, error) {
	for _, first := range c.ahead {
		if c.framework.protocol == namedWhenHot {
			c.queue(&pgproto3.Parse{Query: first}, &pgproto3.Bind{}, &pgproto3.Execute{})
		} else {
			c.queue(&pgproto3.Query{String: first})
		}
	}
	c.ahead = nil
	if how == interpolated {
		c.queue(&pgproto3.Query{String: interpolate(sql, args)})
		return c.exchange()
	}
	name := c.names[sql]
	parses := name == ""
	if parses {
		if how == namedWhenHot {
			c.uses[sql]++
		}
		if how == preparedOnce || c.uses[sql] >= hotUses {
			name = c.newName()
		}
		c.queue(&pgproto3.Parse{Name: name, Query: sql})
	}
	if parses && how == preparedOnce {
		c.queue(&pgproto3.Describe{ObjectType: 'S', Name: name}, &pgproto3.Sync{})
		if _, err := c.exchange(); err != nil {
			return answer{}, err
		}
	}
	values := make([][]byte, len(args))
	for i, arg := range args {
		values[i] = fmt.Append(nil, arg)
	}
	c.queue(&pgproto3.Bind{PreparedStatement: name, Parameters: values}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{})
	reply, err := c.exchange()
	if err == nil && parses && name != "" {
		c.names[sql], c.oldest = name, append(c.oldest, sql)
	}
	return reply, err
}

// newName makes room in the driver's cache, and never gives a name twice.
func (c *ormConn) newName() string {
	if len(c.oldest) >= c.framework.cache {
		c.queue(&pgproto3.Close{ObjectType: 'S', Name: c.names[c.oldest[0]]})
		delete(c.names, c.oldest[0])
		c.oldest = c.oldest[1:]
	}
	c.named++
	return fmt.Sprint("s", c.named)
}

func (c *ormConn) commit() error {
	reply, err := c.command("COMMIT")
	if err == nil && reply.tag != "COMMIT" {
		return pgx.ErrTxCommitRollback
	}
	return err
}

func interpolate(sql string, args []any) string {
	for i := len(args); i > 0; i-- {
		literal := fmt.Sprint(args[i-1])
		if text, ok := args[i-1].(string); ok {
			literal = "'" + strings.ReplaceAll(text, "'", "''") + "'"
		}
		sql = strings.ReplaceAll(sql, fmt.Sprint("$", i), literal)
	}
	return sql
}
