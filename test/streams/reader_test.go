package streams

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// A reader consumes a slot of test_decoding, and keeps each transaction as it came. Unlike pg_recvlogical it connects again at once.
type reader struct {
	slot          string
	resumes       bool          // it gives its position when it connects
	confirmsEvery time.Duration // or as soon as it can

	position     cluster.LSN
	mu           sync.Mutex
	transactions [][]int64
	failure      error // of its last connection
}

func (r *rig) read(c *reader) consumer {
	pgtest.Exec(r, r.DSN(0), "select pg_create_logical_replication_slot('"+c.slot+"', 'test_decoding', failover => true)")
	login, err := pgconn.ParseConfig(r.anyProxy())
	testkit.Must(r, err)
	login.RuntimeParams["replication"] = "database"
	var group sync.WaitGroup
	r.Cleanup(group.Wait)
	group.Go(func() {
		for wait.Sleep(r.Context(), 100*time.Millisecond) == nil {
			err := c.stream(r.Context(), login)
			if r.Context().Err() == nil {
				c.mu.Lock()
				c.failure = err
				c.mu.Unlock()
			}
		}
	})
	testkit.LogOnFailure(r, func() string {
		c.mu.Lock()
		defer c.mu.Unlock()
		return fmt.Sprint(c.slot, ": ", c.failure)
	})
	return func() []int64 { return slices.Concat(c.received()...) }
}

func (c *reader) received() [][]int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.transactions)
}

func (c *reader) stream(ctx context.Context, login *pgconn.Config) error {
	conn, err := pgconn.ConnectConfig(ctx, login)
	if err != nil {
		return err
	}
	defer conn.Conn().Close()
	if !c.resumes {
		c.position = 0
	}
	front := conn.Frontend()
	front.Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION SLOT %s LOGICAL %s", c.slot, c.position)})
	var open []int64
	for confirmedAt := time.Now(); ; {
		flushErr := front.Flush()
		reply, err := conn.ReceiveMessage(ctx)
		if err != nil {
			return errors.Join(flushErr, err)
		} else if refusal, refused := reply.(*pgproto3.ErrorResponse); refused {
			return pgconn.ErrorResponseToPgError(refusal)
		}
		message, ok := reply.(*pgproto3.CopyData)
		if !ok {
			continue
		}
		// A keepalive has a position, a time and a flag. A change has two positions and a time before its text.
		at, text := cluster.LSN(binary.BigEndian.Uint64(message.Data[1:])), string(message.Data[min(25, len(message.Data)):])
		keepalive := message.Data[0] == 'k'
		if match := decoded.FindStringSubmatch(text + "\n"); match != nil {
			id, _ := strconv.ParseInt(match[1], 10, 64) // digits
			open = append(open, id)
		} else if strings.HasPrefix(text, "COMMIT") && open != nil {
			c.mu.Lock()
			c.transactions, open, c.position = append(c.transactions, open), nil, at
			c.mu.Unlock()
		} else if keepalive && open == nil {
			c.position = max(c.position, at)
		}
		if time.Since(confirmedAt) >= c.confirmsEvery || keepalive && message.Data[17] != 0 {
			update, _ := binary.Append([]byte{'r'}, binary.BigEndian, []cluster.LSN{c.position, c.position, c.position, 0}) // the sizes are fixed
			front.Send(&pgproto3.CopyData{Data: append(update, 0)})
			confirmedAt = time.Now()
		}
	}
}
