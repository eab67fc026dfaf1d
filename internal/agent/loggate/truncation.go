package loggate

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
)

// VACUUM cuts off a table's last pages once it has flushed a record of that. If the log then comes back old, the file looks
// like one that was never longer. So the gate holds the call until the data directory has a note of how far the log must go.

// TruncationNote is that file. Backups pass over it.
const TruncationNote = "pgsql_tmp.truncation"

// tableFile matches the path of a part of a relation's main fork, unless that is temporary. The group is the first part's.
var tableFile = regexp.MustCompile(`^(.*/(?:global|\d+)/\d+)(?:\.\d+)?$`)

// Truncation is a primary's latest.
type Truncation struct {
	Record uint64 // where that ends in the log
	File   string
}

// LastTruncation is zero if the data directory has no note.
func LastTruncation(dataDir string) (t Truncation) {
	text, _ := os.ReadFile(dataDir + "/" + TruncationNote) // the file is not cut before the note is whole
	if _, err := fmt.Sscanf(string(text), "%x %q", &t.Record, &t.File); err != nil {
		return Truncation{}
	}
	return t
}

// truncations writes the note.
type truncations struct {
	mu    sync.Mutex
	noted uint64
}

// judgeTruncation sees to it that the call goes on, even without a note. It does not wait.
func (g *gate) judgeTruncation(call write, fd uint64) {
	caller, dir := process{call.pid, g.symbols}, "/proc/"+strconv.Itoa(call.pid)
	file, _ := os.Readlink(fmt.Sprint(dir, "/fd/", fd)) // any process that cannot be read is no backend, or the gate has complained
	title, _ := os.ReadFile(dir + "/cmdline")
	table := tableFile.FindStringSubmatch(file)
	if table == nil || g.symbols == nil || !strings.HasPrefix(string(title), "postgres: ") {
		call.resume()
		return
	}
	go func() {
		defer call.resume()
		if _, err := os.Stat(table[1] + "_init"); err == nil { // it is unlogged
			return
		}
		record, err := caller.number(lastRecord, 8) // zero in replay
		if !call.waits() {                          // it may have written another since
			return
		}
		if err == nil {
			err = g.truncations.note(dir+"/cwd", Truncation{record, file})
		}
		if err != nil {
			say(fmt.Errorf("cannot note a truncation: %w", err))
		}
	}()
}

// note does nothing for a call that a signal has made begin again. It writes in place, which takes no room on a full disk.
func (ts *truncations) note(dataDir string, t Truncation) error {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if t.Record <= ts.noted {
		return nil
	}
	dir, err := os.Open(dataDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	note, err := os.OpenFile(dataDir+"/"+TruncationNote, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(note, "%x %q\n", t.Record, t.File)
	if err = errors.Join(err, note.Close(), dir.Sync()); err == nil {
		ts.noted = t.Record
	}
	return err
}
