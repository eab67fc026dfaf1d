// Package check judges a drill's record against the promises. It knows nothing
// of how they are kept: only what clients were told, and what the database
// holds at the end.
package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"holdfast/internal/tools/drill/history"
)

// Promise numbers one of the promises.
type Promise int

// The promises.
const (
	P1 Promise = iota + 1
	P2
	P3
	P4
	P5
	P6
	P7
)

var statements = [...]string{
	P1: "an acknowledged commit survives",
	P2: "an unknown outcome is reported as unknown",
	P3: "no write takes effect twice",
	P4: "a replay shows nothing that differs",
	P5: "a session keeps its own settings and statements",
	P6: "a read sees every commit acknowledged before it",
	P7: "no answer is wrong, and none takes over 10 s",
}

const (
	// MaxExamples is how many violations of one promise are described.
	MaxExamples = 10
	// holdLimit is P7's, as the client measures it.
	holdLimit = 10 * time.Second
)

// Verdict is the finding on one promise.
type Verdict struct {
	Promise    string   `json:"promise"`
	Statement  string   `json:"statement"`
	Checked    int      `json:"checked"` // operations that could have broken it
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
}

// Result is what Run found.
type Result struct {
	Verdicts []Verdict // P1 first
	// Replayed counts committed transactions that are proven to have run again.
	Replayed int
	// Blamed counts the violations that name an operation, by its hazard.
	Blamed map[history.Hazard]int
}

// fate is what the final tables say of an operation.
type fate uint8

const (
	undecided fate = iota // only its truck's versions can tell
	committed
	absent
)

type checker struct {
	*history.Record
	Result
	index map[int64]int // of each operation in Ops
	fates []fate        // parallel to Ops
}

// Run checks a complete record.
func Run(record *history.Record) Result {
	c := &checker{Record: record, index: make(map[int64]int, len(record.Ops)), fates: make([]fate, len(record.Ops))}
	c.Blamed = map[history.Hazard]int{}
	for p := P1; p <= P7; p++ {
		c.Verdicts = append(c.Verdicts, Verdict{Promise: fmt.Sprintf("P%d", p), Statement: statements[p]})
	}
	for i := range c.Ops {
		c.index[c.Ops[i].ID] = i
		c.checkReply(&c.Ops[i])
	}
	c.checkRows()
	c.checkTrucks()
	c.checkTickets()
	c.checkListeners()
	return c.Result
}

func (c *checker) checked(p Promise, applies bool) {
	if applies {
		c.Verdicts[p-P1].Checked++
	}
}

func (c *checker) violate(p Promise, format string, args ...any) {
	verdict := &c.Verdicts[p-P1]
	if verdict.Violations++; len(verdict.Examples) < MaxExamples {
		verdict.Examples = append(verdict.Examples, fmt.Sprintf(format, args...))
	}
}

// blame reports a violation with all that is needed to find the operation in the logs.
func (c *checker) blame(p Promise, op *history.Op, format string, args ...any) {
	told := "acknowledged"
	if failure, failed := c.Failures[op.ID]; failed {
		told = fmt.Sprintf("failed with %s (%s)", failure.Code, failure.Message)
	}
	what := op.Kind.String()
	if c.Blamed[op.Hazard]++; op.Hazard != history.Ordinary {
		what = op.Hazard.String() + ": " + what
	}
	c.violate(p, "%s %d of truck %d, by session %d at address %d, sent at %.4f s (%s), %s at %.4f s: %s",
		what, op.ID, op.Truck, op.Session, op.Address, op.Sent.Seconds(), c.Start.Add(op.Sent).UTC().Format("15:04:05.000"),
		told, op.Done.Seconds(), fmt.Sprintf(format, args...))
}

// promised reports whether the client was told that the write committed. An
// 08007 can say so too, when only the reply was lost.
func (c *checker) promised(op *history.Op) bool {
	return op.Outcome == history.Acknowledged || op.Outcome == history.Unknown && strings.Contains(c.Failures[op.ID].Message, "It did commit")
}

// checkReply finds what is wrong with a reply on its face.
func (c *checker) checkReply(op *history.Op) {
	writes, acknowledged := op.Kind.Writes(), op.Outcome == history.Acknowledged
	c.checked(P1, writes && acknowledged)
	c.checked(P2, writes)
	c.checked(P3, writes)
	c.checked(P4, writes && op.Kind != history.Ping && acknowledged)
	c.checked(P5, c.ChecksState && (op.Read && op.Kind != history.Peek || acknowledged && (op.Kind.Pings() || op.Kind == history.Inspect)))
	c.checked(P6, op.Read)
	c.checked(P7, true)

	if what, wrong := c.WrongState[op.ID]; wrong {
		c.blame(P5, op, "%s", what)
	}
	if op.Slowest > holdLimit && !c.LostProxy(op) {
		c.blame(P7, op, "one statement waited %v", op.Slowest.Round(time.Millisecond))
	}
	if !acknowledged {
		c.checkFailure(op)
	}
}

func (c *checker) checkFailure(op *history.Op) {
	code := c.Failures[op.ID].Code
	if op.Outcome == history.Unknown && op.Dropped && code != history.CodeDriver && c.Watched && !c.LostProxy(op) {
		c.blame(P2, op, "a live proxy ended the connection with a commit in doubt, which invites a driver to send it again")
		return
	}
	if op.Dropped && op.Hazard == history.Ordinary && c.LostProcess(op) && !c.LostProxy(op) {
		c.blame(P5, op, "the session did not outlive one process of its proxy")
		return
	}
	if slices.Contains(history.ProxyCodes, code) {
		return
	}
	switch code {
	case history.CodeUnsent:
	case "26000", "42P05", "42704":
		c.blame(P5, op, "the session's statements or settings were not what it had made them")
	case history.CodeRolledBack:
		c.blame(P4, op, "the transaction was aborted without an error")
	case history.CodeDriver:
		c.blame(P7, op, "the reply made no sense to the driver")
	default:
		// A dropped session has a figure of its own; it is no wrong answer.
		if !op.Dropped && !c.Provoked(op) {
			c.blame(P7, op, "nothing in the workload calls for this error")
		}
	}
}
