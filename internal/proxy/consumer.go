package proxy

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/sqltext"
	"holdfast/internal/shared/wire"
)

// A commit on a replication connection would have no marker, and need not wait for the standbys. So there is none that has written:
// whatever can run code does so in a read-only block, and a block is committed only if the server says that it has no xid.
// The first gives the usual errors. The second is the proof, since PostgreSQL 15 lets a function lift the first.

// The first words of what a consumer may send.
var (
	// No SQL begins with these, and the server takes nothing behind such a command.
	replicationCommand = regexp.MustCompile(`^\s*(IDENTIFY_SYSTEM|TIMELINE_HISTORY|BASE_BACKUP|UPLOAD_MANIFEST|START_REPLICATION|(CREATE|DROP|ALTER|READ)_REPLICATION_SLOT)\b`)

	runsNoCode = strings.Fields("show set reset begin start rollback abort savepoint release close discard")
	reads      = strings.Fields("select with values table ( copy explain declare fetch move")
	commits    = strings.Fields("commit end")

	firstWord = regexp.MustCompile(`^(\(|[a-z]*)`)
)

var (
	errNotARead = &wire.Error{
		Severity: wire.SeverityError, Code: "25006", Message: "only replication commands and read-only SQL can run on a replication connection",
		Hint: `For a write or a cursor WITH HOLD, use a connection without the parameter "replication".`,
	}
	errStandbyName = &wire.Error{
		Severity: wire.SeverityError, Code: "42939", Message: "a connection whose application_name is a node's cannot stream",
		Hint: "The server would count it as a standby. Set another application_name.",
	}
	errNotSimple = &wire.Error{Severity: wire.SeverityError, Code: "08P01", Message: "only the simple query protocol is supported in a replication connection"}
	errBadQuery  = &wire.Error{Severity: wire.SeverityError, Code: "08P01", Message: "invalid string in message"}
)

// consumer has the rules for a replication connection.
type consumer struct {
	*conversation
	table         firstSync
	isStandbyName func(string) bool
	implicit      bool // the open block is the proxy's, and ends with the client's Query
}

// serve returns when the connection cannot go on.
func (c *consumer) serve() error {
	for skipping := false; ; {
		msg, err := c.next()
		if err != nil {
			return err
		}
		switch kind := msg[0]; {
		case kind == wire.Sync:
			skipping = false
		case skipping, kind == wire.Flush:
			continue
		case kind == wire.Query:
			err = c.query(msg)
		default:
			err, skipping = c.refuse(errNotSimple), kind != wire.FunctionCall
		}
		if err != nil {
			return err
		}
		if !skipping {
			c.out = wire.AppendReady(c.out, c.status)
		}
	}
}

// query sends the statements singly, so that each finds the state that the rules have given it.
func (c *consumer) query(msg []byte) (err error) {
	body := wire.Body(msg)
	text := body.String()
	if body.Short || len(body.Rest) > 0 {
		return c.refuse(errBadQuery)
	}
	if command := replicationCommand.FindSubmatch(text); command != nil {
		to := shown
		if string(command[1]) == "START_REPLICATION" {
			// The server takes the name that the connection has now, however it came by that.
			if name, _ := c.reported.Get("application_name"); c.isStandbyName(name) {
				return c.refuse(errStandbyName)
			}
			to = streamed
		}
		c.table.note(text)
		_, err = c.run(string(text), to)
		return err
	}
	spans, ok, from := sqltext.Split(text, c.lexing(), nil), true, 0
	if len(spans) == 0 {
		_, err = c.run("", shown)
	}
	for i := 0; i < len(spans) && ok && err == nil; i, from = i+1, spans[i].End {
		ok, err = c.statement(text[from:spans[i].End], len(spans) == 1)
	}
	if !c.implicit || err != nil {
		return err
	}
	if c.implicit = false; ok {
		_, err = c.commit("COMMIT", unseen)
	}
	if err == nil && c.status != wire.Idle {
		_, err = c.run("ROLLBACK", unseen)
	}
	return err
}

func (c *consumer) statement(text []byte, alone bool) (ok bool, err error) {
	spans := sqltext.Split(text, c.lexing(), nil) // the last statement may have changed how the server reads this one
	if len(spans) != 1 {
		return false, c.refuse(errNotARead)
	}
	lower := bytes.ToLower(text[spans[0].Start:])
	word := string(firstWord.Find(lower))
	switch twoPhase := (word == "commit" || word == "rollback") && bytes.Contains(lower, []byte("prepared")); {
	case slices.Contains(reads, word):
		if ok, err = c.enterReadOnly(); !ok || err != nil {
			return false, err
		}
		return c.run(string(text), held)
	case slices.Contains(commits, word) && !twoPhase:
		ok, err = c.commit(string(text), shown)
	case slices.Contains(runsNoCode, word) && !twoPhase:
		if !alone && c.status == wire.Idle && (word == "set" || word == "reset") { // a later statement's error undoes it
			if ok, err = c.enterReadOnly(); !ok || err != nil {
				return false, err
			}
		}
		ok, err = c.run(string(text), shown)
	default:
		return false, c.refuse(errNotARead)
	}
	c.implicit = c.implicit && c.status != wire.Idle && (!ok || word != "begin" && word != "start")
	return ok, err
}

func (c *consumer) enterReadOnly() (ok bool, err error) {
	enter := "SET TRANSACTION READ ONLY"
	switch c.status {
	case wire.Failed: // the server runs nothing
		return true, nil
	case wire.Idle:
		enter, c.implicit = "BEGIN READ ONLY", true
	}
	if ok, err = c.run(enter, unseen); !ok && err == nil {
		err = c.refuse(errNotARead)
	}
	return ok, err
}

// commit rolls back a block that has written.
func (c *consumer) commit(text string, to audience) (ok bool, err error) {
	if c.status != wire.InBlock {
		return c.run(text, to)
	}
	if ok, err = c.run(probe.FailIfWritten, unseen); !ok && err == nil {
		if _, err = c.run("ROLLBACK", unseen); err == nil {
			err = c.refuse(errNotARead)
		}
	}
	if err == nil && ok {
		err = c.table.hold(c.conversation)
	}
	if err != nil || !ok {
		return false, err
	}
	return c.run(text, to)
}

// refuse fails an open block, as an error of the server's would.
func (c *consumer) refuse(refusal *wire.Error) (err error) {
	if c.status == wire.InBlock {
		_, err = c.run(probe.FailBlock, unseen)
	}
	c.out = refusal.Append(c.out)
	return err
}
