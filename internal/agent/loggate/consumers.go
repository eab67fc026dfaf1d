package loggate

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"regexp"
	"strconv"
	"time"
)

// A failover slot's sender waits for the standbys, but its consumer may begin beyond them: at the start of a new slot, or on one
// that has just lost its failover option. So each logical sender is held before it takes its slot, until the agent has seen to that.

// Consumers is a directory in the data directory, which the agent makes while there are failover slots. A sender that is
// held has an empty file there, named by its process id, a dot and its slot. The agent removes that to let it go on.
const Consumers = "pgsql_tmp.consumers"

var consumeCommand = regexp.MustCompile(`^\s*START_REPLICATION\s+SLOT\s*"?(\w+)"?\s*LOGICAL`)

// holdConsumer returns nil unless the process is beginning to stream from a logical slot.
func holdConsumer(p process) (hold, error) {
	for _, variable := range []struct {
		name string
		size int
	}{{mySlot, 8}, {isExiting, 1}} {
		if value, err := p.number(variable.name, variable.size); value != 0 || err != nil {
			return nil, err
		}
	}
	command, _, err := p.pointee(commandText, 128)
	match := consumeCommand.FindSubmatch(command)
	if match == nil {
		return nil, err
	}
	pid := strconv.Itoa(p.pid)
	path, asked := "/proc/"+pid+"/cwd/"+Consumers+"/"+pid+"."+string(bytes.ToLower(match[1])), false
	return func(time.Duration) bool {
		var err error
		if asked {
			_, err = os.Stat(path)
		} else {
			err = os.WriteFile(path, nil, 0o600)
			asked = err == nil
		}
		return errors.Is(err, fs.ErrNotExist)
	}, nil
}
