package loggate

import (
	"bytes"
	"fmt"
	"time"
)

// The server counts any WAL sender whose application_name is in synchronous_standby_names, even a logical one.
// So a sender with such a name may stream only with a standby's login, through a standby's slot.

const (
	longestName = 64 // with its terminator
	longestRule = 4096
)

// refuseNamesake returns nil unless the process is beginning to stream under a standby's name. A standby's own has been held by then.
func (s *senders) refuseNamesake(p process) (hold, error) {
	command, err := p.text(commandText, longestCommand)
	if len(command) < longestCommand && !bytes.Contains(command, []byte("START_REPLICATION")) { // spaces may come first
		return nil, err
	}
	name, err := p.text(clientName, longestName)
	if err != nil {
		return nil, err
	}
	rule, err := p.text(standbyNames, longestRule)
	if !bytes.Contains(bytes.ToLower(rule), bytes.ToLower(fmt.Appendf(nil, `"%s"`, name))) {
		return nil, err
	}
	return func(time.Duration) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		if lives(s.refused[p.pid]) {
			return true
		}
		say(fmt.Sprintf("terminating process %d, whose application_name %q is a standby's", p.pid, name))
		return s.refuse(p.pid)
	}, nil
}
