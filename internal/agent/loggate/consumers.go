package loggate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"regexp"
	"strconv"
	"time"
)

// A failover slot's sender waits for the standbys, but its consumer may begin beyond them: at the start of a new slot, or on one
// that has just lost its failover option. So each logical sender is held before it takes its slot, until the agent has seen to that.
// So is a process that makes a logical slot: once that has returned, no failover may bring back an earlier slot of the same name.

// Consumers is a directory in the data directory, which the agent makes while there are failover slots. A process that is
// held has an empty file there, named by its id, a dot and the slot that it would read. The agent removes that to let it go on.
const Consumers = "pgsql_tmp.consumers"

var consumeCommand = regexp.MustCompile(`^\s*START_REPLICATION\s+SLOT\s*"?(\w+)"?\s*LOGICAL`)

// A lasting logical slot is ephemeral while it is being made. Its persistency is this far into a ReplicationSlot, in each release that has failover slots.
const persistencyOffset, ephemeral = 92, 1

// slotUse reports whether the process is about to stream from that logical slot, or is making one.
func slotUse(p process) (slot string, held bool, err error) {
	exits, exitErr := p.number(isExiting, 1)
	locks, lockErr := p.number(holdoffs, 4) // the agent might wait for such a process
	taken, slotErr := p.number(mySlot, 8)
	if err := errors.Join(exitErr, lockErr, slotErr); exits|locks != 0 || err != nil {
		return "", false, err
	}
	if taken != 0 {
		persistency, err := p.read(taken+persistencyOffset, 4)
		return "", len(persistency) == 4 && binary.NativeEndian.Uint32(persistency) == ephemeral, err
	}
	command, err := p.text(commandText, longestCommand)
	if match := consumeCommand.FindSubmatch(command); match != nil {
		return string(bytes.ToLower(match[1])), true, nil
	}
	return "", false, err
}

// holdConsumer returns nil unless slotUse says otherwise.
func holdConsumer(p process) (hold, error) {
	slot, held, err := slotUse(p)
	if !held {
		return nil, err
	}
	pid := strconv.Itoa(p.pid)
	path, asked := "/proc/"+pid+"/cwd/"+Consumers+"/"+pid+"."+slot, false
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
