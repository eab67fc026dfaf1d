// Package serverlog reads the statements in a PostgreSQL log, in any of its three formats and in bounded memory.
//
// A log holds users' values, so no error quotes it.
package serverlog

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
)

// LongestEntry is the size beyond which an entry is passed over.
const LongestEntry = 16 << 20

// Statement is one that a session has run.
type Statement struct {
	Session, User, Database string // the last two are empty if the log lacks them
	Transaction             string // its virtual ID, if the log has one and the transaction was open when the line was written
	Text                    []byte // valid until the visitor returns
	Prepare                 []byte // likewise; the text that prepared it, if it is an EXECUTE
	Extended                bool   // it came as an Execute message
	Ended                   bool   // the line was written after it ran
	Failed                  bool   // such a one is logged whether or not its transaction was sampled
}

// Skipped counts what a log has that cannot be read.
type Skipped struct {
	Long    int // entries over LongestEntry
	Foreign int // lines of other programs, such as archive_command
}

// entry is a message of the server's.
type entry struct {
	session, user, database, vxid string
	severity                      string
	message, detail, statement    []byte
}

// Read calls visit with each statement, and stops at its first error. prefix is the log_line_prefix of a log in the stderr format.
func Read(from io.Reader, prefix string, visit func(*Statement) error) (Skipped, error) {
	r := &reader{in: bufio.NewReaderSize(from, 1<<20), visit: visit}
	head, err := r.in.Peek(1 << 10)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
	case len(head) == 0:
		err = nil // as after a rotation
	case bytes.IndexByte(head, 0) >= 0:
		err = errors.New("it is not text; if it is compressed, pipe it into --log -")
	case bytes.HasPrefix(head, []byte(`{"timestamp":`)):
		err = r.readJSON()
	case csvStart.Match(head):
		err = r.readCSV()
	default:
		err = r.readStderr(prefix)
	}
	return r.skipped, err
}

type reader struct {
	in      *bufio.Reader
	visit   func(*Statement) error
	lines   int
	skipped Skipped
}

// appendLine adds the next line to an entry, as far as LongestEntry allows, and counts all its quotes. At the end it returns io.EOF.
func (r *reader) appendLine(entry []byte) (_ []byte, quotes int, err error) {
	for size := 0; ; {
		part, err := r.in.ReadSlice('\n')
		if size, quotes = size+len(part), quotes+bytes.Count(part, []byte{'"'}); len(entry) <= LongestEntry {
			entry = append(entry, part...)
		}
		switch {
		case errors.Is(err, bufio.ErrBufferFull):
			continue
		case errors.Is(err, io.EOF) && size > 0:
			err = cutAt(r.lines + 1)
		case err == nil:
			r.lines++
		}
		return entry, quotes, err
	}
}

func cutAt(line int) error {
	return fmt.Errorf("it is cut: it ends within the entry at line %d; give a file that the server has finished writing", line)
}

func (r *reader) notAnEntry(format string) error {
	return fmt.Errorf("line %d is no entry of PostgreSQL's %s; the file is damaged, or mixed with another", r.lines, format)
}

// take passes an entry on, if it tells of a statement.
func (r *reader) take(e *entry) error {
	st := Statement{Session: e.session, User: e.user, Database: e.database}
	if len(e.vxid) > 2 && e.vxid[len(e.vxid)-2:] != "/0" {
		st.Transaction = e.vxid
	}
	rest, timed := bytes.CutPrefix(e.message, []byte("duration: "))
	if st.Ended = timed; timed {
		_, rest, _ = bytes.Cut(rest, []byte(" ms  "))
	}
	found := false
	switch {
	case e.severity == "ERROR":
		st.Text, st.Failed, found = e.statement, true, len(e.statement) > 0
	case e.severity != "LOG", bytes.HasPrefix(rest, []byte("execute fetch from ")):
	case bytes.HasPrefix(rest, []byte("execute ")):
		_, st.Text, found = bytes.Cut(rest, []byte(": "))
		st.Extended = true
	default:
		st.Text, found = bytes.CutPrefix(rest, []byte("statement: "))
	}
	if !found {
		return nil
	}
	if prepare, has := bytes.CutPrefix(e.detail, []byte("prepare: ")); has {
		st.Prepare = prepare
	}
	return r.visit(&st)
}

func endOf(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
