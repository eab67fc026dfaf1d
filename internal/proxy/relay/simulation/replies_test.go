package simulation

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// beliefs is what a client's replies have entitled it to expect.
type beliefs struct {
	scope
	status     byte
	refused    bool // its block has had an error of the proxy's
	unsure     bool // of its advisory locks
	mayHaveSet bool // the tenant, by a statement that failed
	misnamed   bool
	tenure     int
	doomed     bool               // its block has done what only a lost one may
	snapshot   map[*statement]int // in a repeatable-read block, how often each read had run when it was answered
	name       string             // application_name, as reported

	known, heard map[*statement]bool // rows that it has written or seen, and notifications
	listensFrom  int                 // the first statement that was drawn after it began to listen
}

// progress is how much of a request has been answered.
type progress struct {
	done    int // statements
	rows    int // of the next
	copying bool
	problem string
	detail  string
}

// proxyErrors are those that the promises allow, after a fault or under overload.
var proxyErrors = []string{"40001", "08007", "57P03", "53300", "0A000"}

func (c *client) read(msg []byte) {
	body := wire.Body(msg)
	switch {
	case msg[0] == wire.NotificationResponse:
		c.notified(msg)
		return
	case msg[0] == wire.ErrorResponse && string(wire.Field(msg, 'V')) != wire.SeverityError:
		c.dismissed(wire.ParseError(msg))
		return
	case len(c.asked) == 0:
		c.failf("was sent %q unasked", msg)
	}
	x := c.asked[0]
	if x.problem != "" && msg[0] != wire.ReadyForQuery && msg[0] != wire.ParameterStatus {
		c.failf("was sent %q after an error", msg)
	}
	switch msg[0] {
	case wire.BackendKeyData:
		c.key = control.CancelKey{PID: uint32(body.Int32()), Secret: uint32(body.Int32())}
	case wire.ParameterStatus:
		if string(body.String()) == "application_name" {
			c.name = string(body.String())
		}
	case wire.ParseComplete:
		c.prepared[x.parses[0]], x.parses = true, x.parses[1:]
	case wire.CopyInResponse:
		c.send(x.data)
		x.data, x.copying = nil, true
	case wire.DataRow:
		body.Uint16()
		c.gotRow(x, body.Value())
	case wire.CopyData:
		c.gotRow(x, body.Rest)
	case wire.CommandComplete:
		c.completed(x, string(body.String()))
	case wire.ErrorResponse:
		c.failed(x, wire.ParseError(msg))
	case wire.ReadyForQuery:
		c.answered(x, body.Byte())
	}
}

func (c *client) current(x *exchange) *statement {
	if x.done == len(x.statements) {
		c.failf("has more replies than statements")
	}
	return x.statements[x.done]
}

func (c *client) gotRow(x *exchange, value []byte) {
	st, got := c.current(x), string(value[:min(len(value), 1000)])
	switch x.rows++; st.shape {
	case readMany, copyOut:
		if st.chunks == hugeChunks && x.rows == 1 {
			c.stallsTo = c.w.now + 100*c.w.tick
		}
		if start := st.chunk(x.rows - 1); !bytes.HasPrefix(value, start) || len(value) != len(start)+st.size {
			c.failf("got %.20q, of %d bytes, as row %d of %v", value, len(value), x.rows-1, st)
		}
	case drawID:
		c.gotID(st, got)
	case tryContested, freeContested:
		c.contended(st, got == "t")
	case readState:
		c.checkTenure(st)
		want := c.describe(c.user)
		if c.unsure {
			got, _, _ = strings.Cut(got, "locks")
			want, _, _ = strings.Cut(want, "locks")
		}
		if got != want {
			c.failf("has the session\n%s, in place of\n%s", got, want)
		}
	case readRow:
		got = c.checkLocked(got)
		if c.snapshot != nil {
			c.snapshot[st] = st.runs
		}
		switch target := st.target; {
		case got != "0" && got != "1":
			c.failf("sees %v %s times", target, got)
		case got == "0" && (c.wrote(target) || c.known[target] || x.mustSee[st]):
			c.failf("does not see %v", target)
		case got == "1" && !c.wrote(target):
			c.shown(target)
		}
	case call:
		c.w.seen["the function "+got[:5]]++
		tenant, _ := c.setting("app.tenant")
		if seen, reads := strings.CutPrefix(got, "tenant "); reads && seen != tenant && (seen != "" || !c.w.redefinedSince(st) || c.status != wire.Idle) {
			c.failf("has had the function read the tenant %q in place of %q", seen, tenant)
		}
		switch got {
		case "wrote":
			c.write(st)
		case "locked":
			c.apply(takeAdvisory, st.n)
		}
	}
}

// redefinedSince reports whether the function may have changed under a statement. Outside a block that can leave it without a setting.
func (c *cluster) redefinedSince(st *statement) bool {
	return slices.ContainsFunc(c.definitions, func(w write) bool { return w.commits[0].at > st.drawnAt })
}

// shown takes evidence that a statement has committed, which no failover may take back.
func (c *client) shown(st *statement) {
	c.known[st], st.happened = true, true
	if !slices.ContainsFunc(st.commits, func(t *transaction) bool { return t.at <= c.w.safe }) {
		c.failf("is told that %v has committed, which the quorum does not know", st)
	}
}

func (c *client) notified(msg []byte) {
	body := wire.Body(msg)
	body.Int32()
	body.String()
	n, _ := strconv.Atoi(string(body.String()))
	st := c.w.drawn[n]
	mayListen := len(c.asked) > 0 && slices.ContainsFunc(c.asked[0].statements, func(st *statement) bool { return st.shape == listen })
	if c.heard[st] || len(c.listens)+len(c.saved.listens) == 0 && !mayListen {
		c.failf("hears of %v again, or without listening", st)
	}
	c.w.seen["notifications"]++
	c.heard[st] = true
	c.shown(st)
}

func (c *client) completed(x *exchange, tag string) {
	st := c.current(x)
	rows := map[shape]int{readMany: st.chunks, copyOut: st.chunks, tryContested: 1, freeContested: 1, freeAdvisory: 1, readState: 1, readRow: 1, drawID: 1, call: 1}[st.shape]
	tidies := slices.Contains([]shape{rollback, savepoint, rollbackTo, release}, st.shape) // a lost block takes these
	switch {
	case c.misnamed && !tidies: // the name is judged again after them
		c.failf("was last told the wrong name, %q", c.name)
	case x.rows != rows:
		c.failf("got %d rows of %v", x.rows, st)
	case st.shape == mistake, c.refused && !tidies, c.status == wire.Failed && tag != "ROLLBACK":
		c.failf("has had %v succeed, with %q", st, tag)
	case st.shape == commit && c.status == wire.InBlock && tag != "COMMIT":
		c.failf("got %q for a COMMIT, and no error", tag)
	}
	c.doomed = c.doomed || c.misnamed && (st.shape == savepoint || st.shape == release)
	c.w.seen["ran "+st.kind()]++
	c.succeeded(st)
	x.done, x.rows, x.copying = x.done+1, 0, false
}

func (c *client) succeeded(st *statement) {
	switch st.shape {
	case begin, beginSnapshot:
		if c.status == wire.Idle && st.shape == beginSnapshot {
			c.snapshot = map[*statement]int{}
		}
		c.status = wire.InBlock
	case commit, rollback:
		c.conclude(st.shape == commit && c.status != wire.Failed)
	case rollbackTo, release:
		if len(c.savepoints) == 0 {
			c.failf("has had %v succeed without a savepoint", st)
		}
		c.status = wire.InBlock
	case freeAdvisory:
		c.unsure = false
	case insertRow, drawID, copyIn, notify, define, lockRow, derive, insertAside, deriveAside:
		c.write(st)
	}
	c.apply(st.shape, st.n)
}

func (c *client) conclude(commits bool) {
	if commits && c.doomed {
		c.failf("has committed a block in which it was told the wrong name")
	}
	c.doomed = false
	for _, w := range c.writes {
		if commits {
			w.verdict = committed
			c.shown(w.statement)
		}
	}
	for st, runs := range c.snapshot {
		if commits && st.runs != runs {
			c.failf("has committed a repeatable-read block, in which %v was run again", st)
		}
	}
	listened := len(c.saved.listens) > 0
	if c.end(commits); !listened {
		c.listensFrom = len(c.w.drawn)
	}
	c.status, c.refused, c.snapshot = wire.Idle, false, nil
}

func (c *client) failed(x *exchange, e *wire.Error) {
	x.problem, x.detail, x.data, x.copying = e.Code, e.Detail, nil, false
	c.w.seen["told "+e.Code]++
	var what shape
	if x.done < len(x.statements) {
		what = x.statements[x.done].shape
	}
	// An error at the commit takes the place of the last statement's tag.
	c.unsure = c.unsure || what == takeAdvisory || what == freeAdvisory || what == tryContested || what == freeContested
	c.mayHaveSet = c.mayHaveSet || slices.ContainsFunc(x.statements[max(0, x.done-1):], func(st *statement) bool { return st.shape == setByCall || st.shape == setLocally })
	var due bool
	switch e.Code {
	case "53300":
		due = true
	case "55000":
		_, hasTenant := c.setting("app.tenant")
		due = c.mayHaveSet && !hasTenant && strings.Contains(e.Message, "unset or empty")
	case "0A000":
		due = strings.Contains(e.Message, "unset")
	case "40001":
		// A block moves to another backend, by a replay, if its own has had a setting that it reads and lacks.
		_, hasTenant := c.setting("app.tenant")
		moves := !hasTenant && slices.ContainsFunc(x.statements[x.done:], func(st *statement) bool { return st.shape == readState })
		due = c.faulted() || c.refused || c.w.seen["ran schema"] > 0 || moves || strings.Contains(e.Message, "unset")
		// So does the first that does not make the setting, after blocks that began with the same read did.
		if !due && !hasTenant && c.status != wire.Idle && len(c.writes) == 0 && strings.Contains(e.Detail, "other results") {
			c.w.seen["a block broke a habit"]++
			due = c.w.seen["a block broke a habit"] == 1
		}
	case "08007":
		due = c.faulted() || what == call // a second run has found it redefined
	case "57P03", outOfMemory:
		due = c.faulted()
	case "57014":
		due = c.cancelled
	case "57P01":
		due = what == listen && c.w.terminated
	case "22012":
		due = what == mistake
	case copyFailed:
		due = what == copyIn
	case "25P02":
		due = c.status == wire.Failed && !c.refused
	case "25P01":
		due = c.status == wire.Idle
	case "25001":
		due = what == discardAll
	case "3B001":
		due = len(c.savepoints) == 0
	}
	if !due {
		c.failf("got %s: %s. %s", e.Code, e.Message, e.Detail)
	}
}

func (c *client) answered(x *exchange, status byte) {
	switch {
	case x.problem == "" && x.done < len(x.statements):
		c.failf("has no reply to %v", x.statements[x.done])
	case x.problem == "" && status != c.status, x.problem != "" && status == wire.InBlock:
		c.failf("has the status %c after %q, and had %c", status, x.problem, c.status)
	case x.problem == "" && status == wire.Idle:
		c.conclude(true)
	case x.problem == "":
		c.noteLocks()
	case x.problem == "08007" && strings.HasPrefix(x.detail, "It did commit"):
		for _, st := range x.statements[x.done:] {
			if c.succeeded(st); st.shape == call {
				st.verdict = unknown
			}
		}
		c.conclude(true)
	default:
		c.rolledBack(x, status)
	}
	c.checkName(status)
	for _, name := range x.parses {
		delete(c.prepared, name)
	}
	c.asked = c.asked[1:]
	c.cancelled = c.cancelled && (len(c.asked) > 0 || status != wire.Idle) // a block may hear of it later
}

// checkName allows an earlier name of its own to a session whose block is lost, or that is about to be ended.
func (c *client) checkName(status byte) {
	want, _ := c.setting("application_name")
	n, _ := strconv.Atoi(c.name)
	if c.misnamed = status != wire.Failed && c.name != want; c.name != "" && c.name != c.defaults["application_name"] && c.w.drawn[n].by != c {
		c.failf("is told another's name, %q", c.name)
	}
}

func (c *client) rolledBack(x *exchange, status byte) {
	if x.problem == "08007" {
		c.giveUp(c.asked[:1])
	}
	c.setRefused = c.setRefused || (x.problem == "53300" || x.problem == "57P03") && status == wire.Idle && slices.ContainsFunc(x.statements[x.done:], func(st *statement) bool {
		return slices.Contains([]shape{setTenant, setByCall, setMemory, setName, resetAll, discardAll}, st.shape)
	})
	ends := slices.ContainsFunc(x.statements[x.done:], func(st *statement) bool { return st.shape == commit || st.shape == rollback })
	begins := slices.ContainsFunc(x.statements[x.done:], func(st *statement) bool { return st.shape == begin || st.shape == beginSnapshot })
	switch {
	case status == wire.Failed && c.status == wire.Idle && !begins:
		c.failf("has been put in a block by %s", x.problem)
	case status == wire.Failed:
		c.status, c.refused = status, c.refused || slices.Contains(proxyErrors, x.problem)
	case c.status != wire.Idle && !ends:
		c.failf("has been put out of its block by %s", x.problem)
	default:
		c.conclude(false)
	}
}

// noteLocks keeps what each write rested on, once the client may have acted on it.
func (c *client) noteLocks() {
	for _, w := range c.writes {
		if (w.shape == lockRow || w.shape == derive || w.shape == deriveAside) && w.toldOf < 0 {
			w.toldOf = w.statement.after
		}
	}
}

// giveUp leaves the open transaction and some requests in doubt.
func (c *client) giveUp(requests []*exchange) {
	for _, w := range c.writes {
		w.verdict = unknown
	}
	for _, x := range requests {
		for _, st := range x.statements {
			st.verdict = cmp.Or(st.verdict, unknown)
		}
	}
}

// dismissed takes a FATAL. Nothing that is still unanswered may take effect.
func (c *client) dismissed(e *wire.Error) {
	c.w.seen["ended by "+e.Code]++
	atLogin := c.key.PID == 0 && (e.Code == "53300" || (e.Code == "57P03" || e.Code == outOfMemory) && c.faulted())
	tooSlow := c.scale > 1 && strings.Contains(e.Message, "missed notifications")
	mayLoseState := c.faulted() || tooSlow || c.cancelled || c.setRefused && strings.Contains(e.Message, "to change its settings") || c.w.seen["ran schema"] > 0
	if !atLogin && (e.Code != "57P01" || !c.w.terminated) && (e.Code != "08006" || !mayLoseState) {
		c.failf("was ended by %s: %s", e.Code, e.Message)
	}
	c.hangUp()
}

// lost takes the end of the connection without a word.
func (c *client) lost() {
	if !c.transcript.Torn() {
		c.failf("was hung up on")
	}
	c.w.seen["ended within a row"]++
	c.giveUp(c.asked[:c.unread()])
	c.hangUp()
}

// unread counts the requests whose answers were written, and were dropped with the connection.
func (c *client) unread() int { return len(c.asked) - c.owed }

// checkHeard fails if a listener has missed a notification.
func (c *client) checkHeard() {
	for _, st := range c.w.drawn[c.listensFrom:] {
		if len(c.saved.listens) > 0 && st.shape == notify && st.verdict == committed && !c.heard[st] {
			c.failf("has not heard of %v", st)
		}
	}
}
