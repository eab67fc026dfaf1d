package loggate

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// A clean shutdown waits for every session, and so for a held commit whose standbys may have stopped already.
// That one can be let go once nobody is left to learn of it.

// agentsSession is in the title of the agent's own, whose commits that wait are empty.
const agentsSession = ": holdfast_agent postgres "

// untilShutdown shortens the hold of a commit whose process tells nobody. A terminated session sends nothing more,
// but a cancelled one answers its client, and a subscription's worker its publisher.
func untilShutdown(p process, title []byte, whole hold) hold {
	dying, dyingErr := p.number(isDying, 4)
	worker, workerErr := p.number(myWorker, 8)
	if whole == nil || dyingErr != nil || workerErr != nil || worker != 0 || dying == 0 && !bytes.Contains(title, []byte(agentsSession)) {
		return whole
	}
	return func(waited time.Duration) bool { return whole(waited) || hasNoReaders(p.symbols) }
}

// hasNoReaders is true of a server that admits nobody, and in whose databases are only commits that wait, and WAL senders, which have a hold of their own.
func hasNoReaders(symbols symbols) bool {
	const statusLine = 7
	text, _ := os.ReadFile(filepath.Join(os.Getenv(dataVariable), "postmaster.pid")) // without it nothing is let go
	lines := strings.Split(string(text), "\n")
	if len(lines) <= statusLine || !strings.HasPrefix(lines[statusLine], "stopping") {
		return false
	}
	children, err := os.ReadFile(fmt.Sprintf("/proc/%s/task/%[1]s/children", lines[0]))
	for child := range strings.FieldsSeq(string(children)) {
		pid, _ := strconv.Atoi(child)                          // the kernel has written it
		title, _ := os.ReadFile("/proc/" + child + "/cmdline") // the next reading fails too
		database, databaseErr := process{pid, symbols}.number(myDatabase, 4)
		sender, _ := process{pid, symbols}.number(isSender, 1) // zero after an error
		if _, waits := awaitedPosition(bytes.TrimRight(title, "\x00 ")); databaseErr != nil || database != 0 && sender == 0 && !waits {
			return false
		}
	}
	return err == nil
}
