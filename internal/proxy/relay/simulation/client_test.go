package simulation

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay"
	"holdfast/internal/proxy/relay/oversight"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// client is one session of an application. This file has what it sends, and replies_test.go what it may believe.
type client struct {
	*link
	proxy *proxy
	user  string
	key   control.CancelKey
	depth int // requests that it sends without waiting

	plan     [][]shape
	asked    []*exchange
	prepared map[string]bool // by name; false while the Parse has no reply
	discards int             // which change the names

	// For the limit on waiting.
	owed      int // ReadyForQuery messages
	excusedAt time.Duration

	cancelled  bool // since it was last idle
	setRefused bool // outside a block, for want of a server
	gone       bool
	kept       *keptLink // nil if workers do not die
	struck     bool      // by a worker's death, with something to lose
	beliefs
}

// exchange is a request: the statements that one ReadyForQuery answers.
type exchange struct {
	statements []*statement
	parses     []string            // the names that have no ParseComplete yet
	mustSee    map[*statement]bool // the reads whose target had been acknowledged before
	data       []byte              // of a COPY that waits to be asked
	progress
}

func (w *world) connect() *client {
	c := &client{
		proxy: w.proxies[w.IntN(len(w.proxies))], user: fmt.Sprint("user", w.IntN(w.users)), depth: w.pick(1, 1, 1, 3),
		prepared: map[string]bool{}, asked: []*exchange{{}}, owed: 1, excusedAt: w.now,
		beliefs: beliefs{status: wire.Idle, known: map[*statement]bool{}, heard: map[*statement]bool{}},
	}
	var login relay.Client
	if name := []string{"", "", "app.tenant", "application_name"}[w.IntN(4)]; name != "" {
		c.defaults = map[string]string{name: fmt.Sprint("at login ", len(w.drawn))}
		login.Settings.Set(name, c.defaults[name])
	}
	session := c.proxy.relay.NewSession(&login)
	c.link = w.newLink("client", session)
	c.transcript.Watch = c.watch
	session.Start(c.attach(session), relay.Identity{User: c.user, Database: "d"})
	return c
}

// watch sees a message as the relay writes it.
func (c *client) watch(msg []byte) {
	if msg[0] == wire.ReadyForQuery {
		c.owed, c.excusedAt = c.owed-1, c.w.now
	}
}

// act reads what has come, and sends the next request if it may.
func (c *client) act(more bool) {
	w := c.w
	for c.ready() && !c.gone {
		c.read(c.next())
	}
	switch last := len(c.asked) - 1; {
	case c.gone:
	case c.ended():
		c.lost()
	case last >= 0 && (last+1 >= c.depth || c.asked[last].data != nil || c.key.PID == 0):
	case len(c.plan) > 0:
		c.ask(c.plan[0])
		c.plan = c.plan[1:]
	case last < 0 && c.status != wire.Idle && !w.holdsBlocks:
		c.ask([]shape{rollback})
	case more && w.oneIn(w.patience):
		c.plan = w.mix.draw(w)
	}
}

// checkWait is P7's limit. A client's own slowness, and a server's, do not count.
func (c *client) checkWait() {
	if c.owed == 0 || c.eof || c.stalled() || c.w.now < max(c.w.serverStallsTo, c.proxy.pausedTo) || len(c.asked) > 0 && c.asked[0].copying {
		c.excusedAt = c.w.now
	} else if c.w.now-c.excusedAt > hold && c.w.now > c.proxy.worker.judgesTo {
		clients := c.proxy.relay.DescribeClients()
		c.failf("has waited for more than %v: %+v", hold, slices.DeleteFunc(clients, func(i oversight.ClientInfo) bool { return i.PID != c.key.PID }))
	}
}

// hugeChunks are more than may be buffered, and whoever gets the first of them stalls.
const hugeChunks = 80

func (c *client) newStatement(what shape) *statement {
	w := c.w
	st := &statement{shape: what, n: len(w.drawn), by: c, drawnAt: w.visible(), toldOf: -1, toldTenure: w.toldTenure}
	w.drawn = append(w.drawn, st)
	switch what {
	case insertRow, lockRow, call, copyIn:
		w.recent[w.IntN(len(w.recent))] = st
	case readRow:
		st.target = w.recent[w.IntN(len(w.recent))]
	case readSlowly:
		st.size = w.pick(5, 70, 150)
	}
	if what == readMany || what == copyOut || what == copyIn {
		st.chunks, st.size = w.pick(1, 3, 3, 8), w.pick(10, 300, 300, 40<<10)
		if w.oneIn(40) {
			st.chunks, st.size = hugeChunks, 30<<10
		}
	}
	return st
}

func encode(p []byte, messages ...pgproto3.FrontendMessage) []byte {
	for _, m := range messages {
		p, _ = m.Encode(p)
	}
	return p
}

func (c *client) ask(plan []shape) {
	w, x := c.w, &exchange{mustSee: map[*statement]bool{}}
	for _, what := range plan {
		st := c.newStatement(what)
		x.statements, x.mustSee[st] = append(x.statements, st), st.target != nil && st.target.verdict == committed && !w.sessionConsistency
		if what == discardAll {
			c.discards++
		}
	}
	var request []byte
	if w.oneIn(2) && (len(plan) == 1 || w.mayJoin(plan)) {
		request = c.simple(x)
	} else {
		request = c.extended(x)
	}
	w.trace("%s sends %v", c.transcript.Name, x.statements)
	c.asked, c.owed = append(c.asked, x), c.owed+1
	c.send(request)
}

func (c *client) simple(x *exchange) []byte {
	var texts, warm []string
	for _, st := range x.statements {
		texts, warm = append(texts, st.with(strconv.Itoa(st.n))), append(warm, st.with("1"))
		if st.shape == copyIn {
			x.data = c.copyData(st)
		}
	}
	c.w.willSend(strings.Join(warm, "; "), strings.Join(texts, "; "))
	request := encode(nil, &pgproto3.Query{String: strings.Join(texts, "; ")})
	if c.w.oneIn(2) { // as pgx does
		request, x.data = append(request, x.data...), nil
	}
	return request
}

func (c *client) extended(x *exchange) (request []byte) {
	w := c.w
	for _, st := range x.statements {
		number := strconv.Itoa(st.n)
		parse, bind := &pgproto3.Parse{Query: st.with(number)}, &pgproto3.Bind{}
		key := st.with("1")
		if st.takesParameter() && !w.oneIn(3) {
			parse.Query, bind.Parameters, key = st.with("$1"), [][]byte{[]byte(number)}, st.with("$1")
		}
		w.willSend(key, parse.Query)
		name := fmt.Sprint("s", slices.Index(shapes, st.shape), "-", c.discards)
		confirmed, sent := c.prepared[name]
		if parse.Query == key && st.shape != discardAll && confirmed == sent && !w.oneIn(3) {
			parse.Name, bind.PreparedStatement, c.prepared[name] = name, name, confirmed
		}
		if parse.Name == "" || !confirmed {
			request, x.parses = encode(request, parse), append(x.parses, parse.Name)
		}
		if request = encode(request, bind); w.oneIn(2) {
			request = encode(request, &pgproto3.Describe{ObjectType: 'P'})
		}
		if request = encode(request, &pgproto3.Execute{}); st.shape == copyIn {
			request = append(request, c.copyData(st)...)
		}
		if w.oneIn(12) {
			request = encode(request, &pgproto3.Flush{})
		}
	}
	return encode(request, &pgproto3.Sync{})
}

func (c *client) copyData(st *statement) (data []byte) {
	for i := range st.chunks {
		data = encode(data, &pgproto3.CopyData{Data: padded(st.chunk(i), st.size)})
	}
	if c.w.oneIn(8) {
		return encode(data, &pgproto3.CopyFail{})
	}
	return encode(data, &pgproto3.CopyDone{})
}

func (c *client) cancel() {
	if len(c.asked) > 0 && c.key.PID != 0 {
		c.w.trace("%s cancels", c.transcript.Name)
		c.cancelled = true
		c.proxy.relay.Cancel(c.key)
	}
}

// leave hangs up, perhaps with requests under way.
func (c *client) leave() {
	c.w.trace("%s leaves", c.transcript.Name)
	if len(c.asked) > 0 {
		c.giveUp(c.asked)
	}
	if c.w.oneIn(2) && !slices.ContainsFunc(c.asked, func(x *exchange) bool { return x.data != nil || x.copying }) {
		c.send(encode(nil, &pgproto3.Terminate{}))
	} else {
		c.cut()
	}
	c.hangUp()
}

func (c *client) hangUp() {
	c.gone, c.hungUp, c.eof, c.out, c.asked = true, true, true, nil, nil
}

func (c *client) failf(format string, args ...any) {
	var asked [][]*statement
	for _, x := range c.asked {
		asked = append(asked, x.statements)
	}
	c.w.failf("%s %s; it awaits %v", c.transcript.Name, fmt.Sprintf(format, args...), asked)
}
