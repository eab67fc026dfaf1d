package loggate

import (
	"errors"
	"os"
	"regexp"
	"sync"
	"syscall"
	"time"

	"holdfast/internal/agent/engine"
)

// The server's quorum counts WAL senders. A standby's slot takes one at a time, but a sender frees it before it stops counting.
// And another sender, which counts them one by one, can meet both the old and the new. Each logs its command before it takes the
// slot. So the gate lets it go on only once the standby's former sender has gone, and nobody is still in a count from before that.

// senderPatience is how long a new sender waits for that. It is then terminated, and its standby tries again, as after finding its slot in use.
const senderPatience = 50 * time.Millisecond

// SlotPrefix begins the name of each standby's replication slot.
const SlotPrefix = "holdfast_standby_"

var startCommand = regexp.MustCompile(`^START_REPLICATION SLOT "(` + SlotPrefix + `\w+)"`)

var standbyTitle = regexp.MustCompile(` walsender ` + engine.AgentRole + `( |$)`)

// senders has handles, which a reused process id does not fool.
type senders struct {
	mu      sync.Mutex
	latest  map[string]*os.Process // by slot
	refused map[int]*os.Process
}

// holdStart returns nil unless the process is beginning to stream to a standby. That is known by its login, which has the agents' role and no database.
func (s *senders) holdStart(p process, title []byte) (hold, error) {
	sender, senderErr := p.number(isSender, 1)
	database, err := p.number(myDatabase, 4)
	if err := errors.Join(senderErr, err); sender == 0 || database != 0 || err != nil || !standbyTitle.Match(title) {
		return nil, err
	}
	command, _, err := p.pointee(commandText, 128)
	match := startCommand.FindSubmatch(command)
	if match == nil {
		return nil, err
	}
	slot := string(match[1])
	var gone *os.Process           // the former sender
	seen := map[*os.Process]bool{} // the senders that have been outside a count since its end
	return func(waited time.Duration) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		former := s.latest[slot]
		if lives(s.refused[p.pid]) || lives(former) && former.Pid == p.pid {
			return true
		}
		if !lives(former) {
			if gone != former {
				gone = former
				clear(seen)
			}
			if former == nil || s.noneCounts(p.symbols, seen) {
				release(former)
				s.latest[slot] = handle(p.pid)
				return true
			}
		}
		return waited > senderPatience && s.refuse(p.pid)
	}, nil
}

// noneCounts reports whether each sender has been seen outside a count by now. They count under a lock, which holds off interrupts.
func (s *senders) noneCounts(symbols symbols, seen map[*os.Process]bool) bool {
	none := true
	for _, sender := range s.latest {
		if !seen[sender] && lives(sender) {
			p := process{sender.Pid, symbols}
			held, err := p.number(holdoffs, 4)
			exits, _ := p.number(isExiting, 1) // which holds them off too; zero after an error
			seen[sender] = err == nil && held == 0 || exits != 0
			none = none && seen[sender]
		}
	}
	return none
}

// refuse terminates a sender, which acts on that as soon as it has logged its line.
func (s *senders) refuse(pid int) bool {
	for earlier, p := range s.refused {
		if !lives(p) {
			release(p)
			delete(s.refused, earlier)
		}
	}
	s.refused[pid] = handle(pid)
	return s.refused[pid].Signal(syscall.SIGTERM) == nil
}

func handle(pid int) *os.Process {
	p, _ := os.FindProcess(pid) // it cannot fail on Linux
	return p
}

func lives(p *os.Process) bool { return p != nil && p.Signal(syscall.Signal(0)) == nil }

func release(p *os.Process) {
	if p != nil {
		_ = p.Release() // it only closes the handle
	}
}
