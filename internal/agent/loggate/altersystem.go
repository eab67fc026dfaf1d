package loggate

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

// ALTER SYSTEM writes no log. It takes effect when the server renames a new settings file over the old one.
// On a primary the gate holds that call and sets the new file aside. The agent then gives the file the name that says how
// the statement ends. All the state is in those names, since a signal makes the server begin its call again.

// The names of that file in the data directory. Backups pass over those with this prefix.
const (
	Proposed = "pgsql_tmp.auto.conf.proposed" // it waits for the agent, which may rename it to postgresql.auto.conf
	Refused  = "pgsql_tmp.auto.conf.refused"  // a standby cannot take it
	Late     = "pgsql_tmp.auto.conf.late"     // the standbys, or the agent, have not answered
)

const (
	// ProposalPatience is how long a statement waits.
	ProposalPatience = 9 * time.Second
	// NewSettings is the file that the server writes, and then renames.
	NewSettings = "postgresql.auto.conf.tmp"
	// holdsVariable is in the environment of a gate whose agent decides on proposals.
	holdsVariable = "HOLDFAST_HOLD_ALTER_SYSTEM"
)

var proposalErrors = map[string]syscall.Errno{Refused: syscall.EPERM, Late: syscall.ETIMEDOUT}

// HoldAlterSystem has the gate propose each ALTER SYSTEM on a primary.
func (l *Launch) HoldAlterSystem() { l.Cmd.Env = append(l.Cmd.Env, holdsVariable+"=1") }

// judgeRename sees to it that the call ends in time. It does not wait.
func (g *gate) judgeRename(call write, source uint64) {
	// Any process that cannot be read is no backend, or the gate has complained.
	text, _ := process{pid: call.pid}.read(source, len(NewSettings)+1)
	if !bytes.Equal(text, []byte(NewSettings+"\x00")) {
		call.resume()
		return
	}
	go func() {
		g.proposing.Lock()
		defer g.proposing.Unlock()
		if !call.waits() { // the new file may be that of a later statement, which is still writing it
			return
		}
		dir := proposal("/proc/" + strconv.Itoa(call.pid) + "/cwd")
		if dir.has("standby.signal") { // what it stores is that node's own
			call.resume()
			return
		}
		if err := dir.propose(); err != nil {
			say(err)
			call.end(syscall.EIO)
			return
		}
		for ; call.waits(); time.Sleep(pollInterval) {
			if errno, over := dir.outcome(); over {
				call.end(errno)
				return
			}
		}
	}()
}

// proposal is a data directory.
type proposal string

func (p proposal) path(name string) string { return filepath.Join(string(p), name) }

func (p proposal) has(name string) bool {
	_, err := os.Stat(p.path(name))
	return err == nil
}

// propose does nothing for a call that has begun again.
func (p proposal) propose() error {
	if !p.has(NewSettings) {
		return nil
	}
	for name := range proposalErrors {
		if err := os.RemoveAll(p.path(name)); err != nil {
			return err
		}
	}
	return os.Rename(p.path(NewSettings), p.path(Proposed))
}

// outcome has no error if the agent has stored the file.
func (p proposal) outcome() (_ syscall.Errno, over bool) {
	if info, err := os.Stat(p.path(Proposed)); !errors.Is(err, fs.ErrNotExist) {
		if err == nil && time.Since(info.ModTime()).Abs() > ProposalPatience {
			_ = os.Rename(p.path(Proposed), p.path(Late)) // the agent may just have decided
		}
		return 0, false
	}
	for name, errno := range proposalErrors {
		if p.has(name) {
			return errno, true
		}
	}
	return 0, true
}
