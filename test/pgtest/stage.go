package pgtest

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// Stage holds the clients of one conversation. A client connects at its first step.
type Stage struct {
	// DSNs are the ways in. Client a takes the first, b the second, and so on
	// in a circle; cancel requests go to the last.
	DSNs []string
	// Logins gives a client's startup parameters, where it has no connect command.
	Logins map[string]map[string]string

	clients map[string]*Client
	drawn   string
}

// Client returns a client that has connected, or nil.
func (s *Stage) Client(name string) *Client { return s.clients[name] }

// Close disconnects every client.
func (s *Stage) Close() {
	for _, client := range s.clients {
		client.Close()
	}
}

// Do runs one step, or one of these commands:
//
//	connect NAME=VALUE...   log in afresh with these startup parameters
//	reported NAME...        what the server reported at login
//	disconnect              drop the connection
//	cancel [wrong]          send a cancel request, with the right key or a wrong one
//	await SQL               repeat a query until it returns true
//	draw SQL                run a query of one value that may vary. DRAWN stands for that, in the reply and in later steps
func (s *Stage) Do(step Step) (Replies, error) {
	if s.drawn != "" {
		step.Text = strings.ReplaceAll(step.Text, "DRAWN", s.drawn)
	}
	verb, rest, _ := strings.Cut(step.Text, " ")
	if verb == "connect" {
		parameters := map[string]string{}
		for _, pair := range word.FindAllString(rest, -1) {
			name, value, _ := strings.Cut(strings.Trim(pair, "'"), "=")
			parameters[name] = expand(value)
		}
		return s.connect(step.Client, parameters)
	}
	if s.clients[step.Client] == nil {
		if refusal, err := s.connect(step.Client, s.Logins[step.Client]); refusal != nil || err != nil {
			return refusal, err
		}
	}
	client := s.clients[step.Client]
	switch verb {
	case "reported":
		var replies Replies
		for name := range strings.FieldsSeq(rest) {
			replies = append(replies, render(&pgproto3.ParameterStatus{Name: name, Value: client.Parameters[name]}))
		}
		return replies, nil
	case "disconnect":
		client.Close()
		delete(s.clients, step.Client)
		return nil, nil
	case "cancel":
		request := client.CancelRequest()
		if rest == "wrong" {
			request.SecretKey = slices.Clone(request.SecretKey)
			request.SecretKey[0]++
		}
		return nil, Cancel(s.DSNs[len(s.DSNs)-1], request)
	case "await":
		return await(client, rest)
	case "draw":
		replies, err := client.Do("Query " + rest)
		if i := slices.IndexFunc(replies, func(r Reply) bool { return r.Type == "DataRow" }); i >= 0 {
			s.drawn, replies[i].Brief = replies[i].Brief, "DRAWN"
		}
		return replies, err
	}
	return client.Do(step.Text)
}

// connect returns the server's refusal, if there is one, as a reply.
func (s *Stage) connect(name string, parameters map[string]string) (Replies, error) {
	if s.clients == nil {
		s.clients = map[string]*Client{}
	}
	if old := s.clients[name]; old != nil {
		old.Close()
		delete(s.clients, name)
	}
	client, err := Dial(s.DSNs[int(name[0]-'a')%len(s.DSNs)], parameters)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return Replies{{Type: "ErrorResponse", Brief: refusal.Severity + " " + refusal.Code, Detail: refusal.Message}}, nil
	} else if err != nil {
		return nil, err
	}
	s.clients[name] = client
	return nil, nil
}

func await(client *Client, sql string) (Replies, error) {
	for deadline := time.Now().Add(Patience); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		replies, err := client.Do("Query " + sql)
		if err != nil || replies.Failure() != "" {
			return replies, err
		}
		if slices.Equal(replies.Of("DataRow"), []string{"t"}) {
			return nil, nil
		}
	}
	return nil, fmt.Errorf("never true: %s", sql)
}

// Cancel sends a cancel request and waits until the server has dealt with it.
func Cancel(dsn string, request *pgproto3.CancelRequest) error {
	address, err := url.Parse(dsn)
	if err != nil {
		return err
	}
	packet, err := request.Encode(nil)
	if err != nil {
		return err
	}
	conn, err := net.Dial("tcp", address.Host)
	if err != nil {
		return err
	}
	_, writeErr := conn.Write(packet)
	deadlineErr := conn.SetDeadline(time.Now().Add(Patience))
	_, readErr := io.Copy(io.Discard, conn)
	return errors.Join(writeErr, deadlineErr, readErr, conn.Close())
}
