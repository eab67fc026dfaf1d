package traffic

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"holdfast/internal/tools/drill/history"
)

const (
	// followShare of lookups ask for the truck whose write was acknowledged last,
	// on whichever session, and as many for the one whose write was sent last.
	// A stale answer is most likely to show at the first, and a doomed one at the second.
	followShare = 0.15
	// One session in readerEvery never writes. During an outage every other soon
	// waits on a write, and then only these can catch a read that is answered wrongly.
	readerEvery = 4
	retuneShare = 0.005 // of the operations that do not write
	redialPause = 50 * time.Millisecond
)

// session is one client. It keeps its own schedule, which no reply can move, so
// an operation that is sent late is charged for the delay.
type session struct {
	traffic *Traffic
	index   int
	driver  string
	address int
	state   state
	persona *persona // in the app mix
	worker  *worker  // in the orm mix
	random  *rand.Rand
	zipf    *rand.Zipf
	wake    chan struct{}

	conn    conn // nil while dropped
	socket  net.Conn
	logins  uint16
	alive   time.Duration
	running atomic.Pointer[conn] // set during an operation, for CancelRunning
	due     atomic.Int64         // of the operation under way, or the last

	duty      duty               // of a hazard's session
	urge      chan time.Duration // starts a burst after that delay
	bursting  atomic.Bool
	tickets   []history.Ticket
	receipts  []history.Receipt
	heard     []history.Notification
	listensOn conn

	op         history.Op
	committing bool // the operation's commit may have been sent
	spoilt     bool // it has left something in the session that the next must not find
	ops        []history.Op
}

func newSession(t *Traffic, index int) *session {
	cfg := &t.cfg
	random := rand.New(rand.NewPCG(cfg.Seed, uint64(cfg.Shard)<<32|uint64(index)))
	s := &session{
		traffic: t, index: index, driver: cfg.driver(index), address: cfg.home(index),
		state: newState(cfg, index), random: random, wake: make(chan struct{}),
		zipf: rand.NewZipf(random, cfg.Skew, max(1, cfg.Plateau/float64(cfg.Shards)), uint64(t.trucks-1)),
	}
	if cfg.App {
		s.persona = newPersona(random)
	}
	if cfg.ORM {
		s.driver, s.worker = "pgx-simple", s.newWorker()
	}
	return s
}

// connect logs in, and sets up the session's settings and statements.
func (s *session) connect(ctx context.Context) error {
	cfg := &s.traffic.cfg
	c, socket, err := dial(ctx, s.driver, cfg.dsn(s.index, s.address), s.identity(), cfg.Patience)
	if err != nil {
		return err
	}
	if cfg.ORM {
		c, err = s.worker.join(cfg, c)
	} else {
		err = s.setUp(c)
	}
	if err != nil {
		c.close()
		return err
	}
	s.conn, s.socket = c, socket
	s.logins++
	return nil
}

func (s *session) setUp(c conn) error {
	if s.traffic.cfg.Settings > 0 {
		if err := c.exec(s.state.join(s.state.set, "; ")); err != nil {
			return err
		}
	}
	if s.traffic.cfg.App {
		return s.settleIn(c)
	}
	return c.prepare(s.state.lookupSQL, s.traffic.writeStatements(s.state.pingSQL))
}

// reconnect tries each address in turn until one works or the run is over.
func (s *session) reconnect(ctx context.Context) {
	for s.conn == nil && !s.traffic.abandoned(ctx) {
		s.alive = s.traffic.Now()
		if s.connect(ctx) != nil {
			s.address = (s.address + 1) % len(s.traffic.cfg.DSNs)
			time.Sleep(redialPause)
		}
	}
}

func (s *session) run(ctx context.Context) {
	t := s.traffic
	timer := time.NewTimer(0)
	for at := time.Duration(0); ; {
		if t.cfg.Rate > 0 {
			at += time.Duration(s.random.ExpFloat64() * float64(s.traffic.cfg.Sessions) / t.cfg.Rate * float64(time.Second))
		} else {
			at = max(0, t.Now())
		}
		due := s.withTide(at)
		if early := due - t.Now(); early > 0 {
			timer.Reset(early)
			select {
			case <-timer.C:
			case <-s.wake:
			}
		}
		if due > t.length() {
			return
		}
		kind, truck := s.pick()
		send := s.send
		if t.cfg.App {
			send = s.sendInApp
		} else if t.cfg.ORM {
			send = s.sendInORM
		}
		if s.conn == nil || t.abandoned(ctx) {
			send = nil
		}
		s.perform(kind, truck, due, send)
		s.reconnect(ctx)
	}
}

func (s *session) pick() (history.Kind, int32) {
	if s.traffic.cfg.App {
		return s.pickInApp()
	}
	if s.traffic.cfg.ORM {
		return s.pickInORM()
	}
	if s.peeks() {
		return s.pickPeek()
	}
	cfg := &s.traffic.cfg
	truck := int32(int(s.zipf.Uint64())*cfg.Shards + cfg.Shard)
	writes, explicit, roll := s.random.Float64() < s.writeShare(), s.random.Float64() < s.explicitShare(), s.random.Float64()
	switch {
	case !writes && s.random.Float64() < cfg.Slow:
		return history.Tally, truck
	case !writes && roll < retuneShare && cfg.checksState():
		return history.Retune, truck
	case !writes && roll > 1-followShare && cfg.Writes > 0:
		return history.Lookup, s.traffic.lastMoved.Load()
	case !writes && roll > 1-2*followShare && cfg.Writes > 0:
		return history.Lookup, s.traffic.moving.Load()
	case !writes:
		return history.Lookup, truck
	case !explicit && roll < 0.5:
		return history.Move, truck
	case !explicit:
		return history.Ping, truck
	case roll < 0.6:
		return history.Dispatch, truck
	case roll < 0.85:
		return history.Booking, truck
	default:
		return history.Survey, truck
	}
}

// writeShare is the share of this session's operations that write, such that
// all sessions together make the mix.
func (s *session) writeShare() float64 {
	cfg := &s.traffic.cfg
	writers := cfg.Sessions - cfg.Sessions/readerEvery
	share := cfg.Writes * float64(cfg.Sessions) / float64(writers)
	switch {
	case share > 1 || cfg.Rate == 0: // without a schedule, readers would run ahead and change the mix
		return cfg.Writes
	case s.index%readerEvery == readerEvery-1:
		return 0
	default:
		return share
	}
}

// perform runs and records one operation, or with no send records that it could not be sent.
func (s *session) perform(kind history.Kind, truck int32, due time.Duration, send func() error) {
	t := s.traffic
	s.op = history.Op{
		ID: t.lastID.Add(1), Kind: kind, Truck: truck, Session: int32(s.index), Address: uint16(s.address),
		Due: due, Sent: t.Now(), Alive: s.alive, Logins: s.logins, Hazard: s.duty.hazard, Holds: s.duty.hazard.Holds() || s.listensInApp(),
		Listens: s.duty.hazard == history.Listeners || s.listensInApp(),
	}
	op := &s.op
	if send == nil {
		op.Done, op.Outcome = op.Sent, history.Refused
		t.noteFailure(op.ID, history.Failure{Code: history.CodeUnsent, Message: "the run ended before this was sent"})
	} else {
		s.committing = false
		c := s.conn
		s.due.Store(int64(due))
		s.running.Store(&c)
		err := send()
		op.Done = t.Now()
		s.running.Store(nil)
		if s.alive = op.Done; err != nil {
			s.fail(err)
		}
		if s.spoilt {
			s.spoilt = false
			s.disconnect()
		}
	}
	s.ops = append(s.ops, *op)
	t.count(op)
}

// fail records what an error tells the client, and cleans up after it.
func (s *session) fail(err error) {
	op := &s.op
	failure, dropped := describe(err)
	op.Outcome = history.Refused
	// 08006 says that any commit in doubt has been reported already.
	if s.committing && (failure.Code == "08007" || dropped && failure.Code != "08006") {
		op.Outcome = history.Unknown
	}
	// A procedure may have committed before it was cancelled, as on a direct connection.
	if op.Hazard == history.Procedures && op.Unjudgeable && failure.Code == "57014" {
		op.Outcome = history.Unknown
	}
	if !dropped {
		err := s.statement(s.conn.rollback)
		if err != nil && s.traffic.cancelling.Load() {
			err = s.statement(s.conn.rollback) // a late cancel can hit the ROLLBACK
		}
		for tries := 0; err != nil && op.Hazard.Interrupts() && tries < 10; tries++ {
			err = s.statement(s.conn.rollback) // and so can a timeout
		}
		if err != nil {
			failure.Message += "; then ROLLBACK failed: " + err.Error()
			dropped = true
		}
	}
	s.traffic.noteFailure(op.ID, failure)
	if op.Dropped = dropped; dropped {
		s.disconnect()
	}
}

func (s *session) disconnect() {
	if s.conn != nil {
		_ = s.socket.SetDeadline(time.Now().Add(time.Second))
		s.conn.close()
		s.conn = nil
	}
}

// statement times one exchange with the server.
func (s *session) statement(exchange func() error) error {
	start := time.Now()
	_ = s.socket.SetDeadline(start.Add(s.traffic.cfg.Patience)) // on a closed socket the exchange fails too
	err := exchange()
	s.op.Slowest = max(s.op.Slowest, time.Since(start))
	return err
}

func (s *session) send() error {
	switch kind := s.op.Kind; kind {
	case history.Lookup:
		return s.statement(s.lookup)
	case history.Peek:
		return s.statement(s.peek)
	case history.Tally:
		return s.statement(func() error { return s.conn.exec(tallySQL, 0) })
	case history.Retune:
		return s.statement(s.retune)
	case history.Inspect:
		return s.statement(s.inspect)
	case history.Move:
		s.committing = true
		return s.statement(s.move)
	case history.Ping:
		s.committing = true
		if c, ok := s.conn.(*pgxConn); ok && s.traffic.cfg.Varied && !s.traffic.cfg.plain(s.index) {
			return s.statement(func() error { return s.pingInSomeForm(c) })
		}
		return s.statement(s.ping)
	case history.Dispatch:
		return s.transaction(s.lookup, s.move)
	case history.Booking:
		return s.transaction(s.lookup, s.ping, s.move)
	default:
		return s.transaction(s.lookup, s.ping)
	}
}

func (s *session) blockOptions() (options sql.TxOptions) {
	if s.op.Kind == history.Survey {
		options.Isolation = sql.LevelRepeatableRead
	}
	return options
}

// transaction inserts a load, runs the other statements, and commits.
func (s *session) transaction(statements ...func() error) error {
	if err := s.statement(func() error { return s.conn.begin(s.blockOptions()) }); err != nil {
		return err
	}
	if err := s.statement(s.load); err != nil {
		return err
	}
	s.op.First = s.traffic.Now()
	for _, statement := range statements {
		time.Sleep(s.traffic.cfg.Think)
		if err := s.statement(statement); err != nil {
			return err
		}
	}
	s.committing = true
	return s.statement(s.conn.commit)
}

func (s *session) lookup() error {
	op := &s.op
	var variant int
	var tenant string
	if err := s.conn.lookup(op.Truck).Scan(&op.Saw.Moves, &op.Saw.Op, &variant, &tenant); err != nil {
		return err
	}
	op.Read = true
	if variant != s.state.variant {
		s.traffic.noteWrongState(op.ID, fmt.Sprintf("its prepared statement ran text %d, not its own text %d", variant, s.state.variant))
	} else if tenant != s.state.want {
		s.wrongSetting(s.state.watched, tenant)
	}
	return nil
}

func (s *session) wrongSetting(setting int, got string) {
	s.traffic.noteWrongState(s.op.ID, fmt.Sprintf("%s was %q, not %q", s.state.name(setting), got, s.state.value(setting)))
}

func (s *session) move() error {
	if op := &s.op; op.Kind == history.Move && (s.traffic.cfg.Tides || op.Hazard.Interrupts()) {
		return s.moveBy(drawingMoveSQL, &op.Drawn)
	}
	return s.moveBy(moveSQL)
}

// moveBy runs a statement that returns the new move, the write before it, and then any more.
func (s *session) moveBy(sql string, more ...any) error {
	op := &s.op
	var moves int64
	if op.Hazard == history.Ordinary {
		s.traffic.moving.Store(op.Truck)
	}
	if err := s.conn.query(sql, op.Truck, op.ID).Scan(append([]any{&moves, &op.Replaced.Op}, more...)...); err != nil {
		return err
	}
	op.Replaced.Moves, op.Advanced = moves-1, true
	return nil
}

func (s *session) ping() error {
	return s.conn.exec(s.state.pingSQL, s.op.ID, s.op.Truck, s.state.want)
}

func (s *session) load() error {
	if s.op.Kind == history.Booking {
		return s.conn.query(bookingSQL, s.op.ID, s.op.Truck).Scan(&s.op.LoadID)
	}
	return s.conn.exec(loadSQL, s.op.ID, s.op.Truck)
}

func (s *session) retune() error {
	next := s.state.retuned()
	err := s.conn.exec(next.set(next.watched))
	if err == nil {
		s.state = next
	}
	return err
}

func (s *session) inspect() error {
	values := make([]string, s.traffic.cfg.Settings)
	into := make([]any, len(values))
	for i := range values {
		into[i] = &values[i]
	}
	if err := s.conn.query("SELECT " + s.state.join(s.state.read, ", ")).Scan(into...); err != nil {
		return err
	}
	for setting, got := range values {
		if got != s.state.value(setting) {
			s.wrongSetting(setting, got)
		}
	}
	return nil
}
