package pgtest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// Patience is a new client's. It is well above the proxy's longest hold.
const Patience = 20 * time.Second

// Client is one session. It is not safe for concurrent use, except for Cancel.
type Client struct {
	// Status is the transaction status in the last ReadyForQuery.
	Status byte
	// Ended is set once the server has closed the connection.
	Ended bool
	// Parameters holds what the server reported at login.
	Parameters map[string]string
	// Patience bounds one step.
	Patience time.Duration
	// Watch sees each message whole, if it is set.
	Watch func(pgproto3.BackendMessage)

	conn *pgconn.HijackedConn
	// notifications come at no fixed place among other replies, so they wait
	// here for a step that asks for them.
	notifications Replies
}

// Dial logs in. Of the parameters, user, password and database override the
// DSN, and the others go into the startup packet.
func Dial(dsn string, parameters map[string]string) (*Client, error) {
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	maps.Copy(config.RuntimeParams, parameters)
	for name, field := range map[string]*string{"user": &config.User, "password": &config.Password, "database": &config.Database} {
		if value, ok := parameters[name]; ok {
			*field = value
			delete(config.RuntimeParams, name)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	raw, err := conn.Hijack()
	if err != nil {
		return nil, err
	}
	return &Client{Status: raw.TxStatus, Parameters: raw.ParameterStatuses, Patience: Patience, conn: raw}, nil
}

// Close drops the connection without a Terminate.
func (c *Client) Close() {
	_ = c.conn.Conn.Close() // nothing is buffered
	c.Ended = true
}

// CancelRequest returns the packet that cancels this session's statement.
func (c *Client) CancelRequest() *pgproto3.CancelRequest {
	return &pgproto3.CancelRequest{ProcessID: c.conn.PID, SecretKey: c.conn.SecretKey}
}

// Do sends a step and collects its replies. A closed connection is a reply,
// of type EOF; an error means a malformed step or a server that fell silent.
func (c *Client) Do(step string) (Replies, error) {
	req, err := parseStep(step)
	if err != nil {
		return nil, err
	}
	_ = c.conn.Conn.SetDeadline(time.Now().Add(c.Patience)) // a closed connection shows in the read
	written := make(chan struct{})
	go func() { // a long pipeline fills both directions
		defer close(written)
		_, _ = c.conn.Conn.Write(req.data) // as above
	}()
	replies, err := c.receive(req)
	<-written
	replies.sortStatuses()
	if err != nil {
		return replies, fmt.Errorf("%.200s: %w, after\n%s", step, err, replies)
	}
	return replies, nil
}

// Must is Do for a step that has to succeed.
func (c *Client) Must(step string) (Replies, error) {
	replies, err := c.Do(step)
	if err == nil && replies.Failure() != "" {
		err = fmt.Errorf("%.200s:\n%s", step, replies)
	}
	return replies, err
}

func (c *Client) receive(req request) (Replies, error) {
	const notification = "NotificationResponse"
	var replies Replies
	for req.count > 0 {
		if req.until == notification && len(c.notifications) > 0 {
			replies, c.notifications = append(replies, c.notifications[0]), c.notifications[1:]
			req.count--
			continue
		}
		message, err := c.conn.Frontend.Receive()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return replies, fmt.Errorf("no %s within %v", req.until, c.Patience)
		} else if err != nil {
			c.Ended = true
			return append(replies, Reply{Type: "EOF"}), nil
		}
		if c.Watch != nil {
			c.Watch(message)
		}
		reply := render(message)
		switch m := message.(type) {
		case *pgproto3.ReadyForQuery:
			c.Status = m.TxStatus
		case *pgproto3.NotificationResponse:
			if m.Channel == "whose" && m.PID == c.conn.PID { // elsewhere the sender is not compared
				reply.Brief += " from itself"
			}
			c.notifications = append(c.notifications, reply)
			continue
		}
		replies = append(replies, reply)
		if reply.Type == req.until {
			req.count--
		}
		// An error takes the place of what a Flush or a COPY was waiting for.
		if reply.Type == "ErrorResponse" && req.until != "ReadyForQuery" && req.until != "EOF" {
			break
		}
	}
	return replies, nil
}
