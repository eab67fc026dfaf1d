package traffic

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"holdfast/internal/tools/drill/history"
)

// The app mix is a web application with a schema for each tenant, written with
// an ORM. This file has its sessions and what they do; appsql.go has its statements.

// application is what the mix's sessions share.
type application struct {
	password string
	// lastMoved is, for each tenant, the truck of the last UPDATE answered, which may not have committed yet.
	lastMoved [tenants]atomic.Int32
}

func (a *application) follow(truck int32) { a.lastMoved[keyOf(truck).tenant].Store(truck) }

// A zone's offset is that of January 2024, in which all checked times lie.
type zone struct {
	name   string
	offset time.Duration
}

var (
	zones = []zone{{"UTC", 0}, {"America/New_York", -5 * time.Hour}, {"Europe/Berlin", time.Hour}, {"Asia/Kolkata", 330 * time.Minute}}
	roles = []struct{ login, role string }{
		{"drill_web", "drill_web"}, {"drill_web", "drill_member"}, {"drill_jobs", "drill_jobs"}, {"drill_web", "drill_staff"},
	}
)

// persona is who one session is.
type persona struct {
	tenant      int
	zone        zone
	login, role string
	atStartup   bool // it gives its zone in the startup packet, as JDBC does
	timeout     bool
	features    int // a bit for each of features that it turns on
	savepoints  int
}

func newPersona(random *rand.Rand) *persona {
	r := roles[ranked(random, len(roles))]
	return &persona{
		tenant: ranked(random, tenants), zone: zones[ranked(random, len(zones))], login: r.login, role: r.role,
		atStartup: random.IntN(2) == 0, timeout: random.IntN(2) == 0, features: random.IntN(1 << len(features)),
	}
}

// features are custom settings, of which each session makes its own choice, and which one statement reads by computed names.
var features = [...]string{"beta", "dark", "export", "maps", "search"}

func (p *persona) featureNames() (names []string) {
	for bit, name := range features {
		if p.features>>bit&1 != 0 {
			names = append(names, name)
		}
	}
	return names
}

// ranked picks k of n in proportion to 1/(k+1).
func ranked(random *rand.Rand, n int) int {
	for {
		if k := random.IntN(n); random.IntN(k+1) == 0 {
			return k
		}
	}
}

func (s *session) oneOf(shapes []*shape) *shape {
	total := 0
	for _, shape := range shapes {
		total += shape.weight
	}
	at := 0
	for roll := s.random.IntN(total); roll >= shapes[at].weight; at++ {
		roll -= shapes[at].weight
	}
	return shapes[at]
}

func (s *session) percent(n int) bool { return s.random.IntN(100) < n }

func (s *session) listensInApp() bool {
	return s.persona != nil && s.index%listenerEvery == listenerEvery/2
}

// identity is how the session logs in.
func (s *session) identity() identity {
	p := s.persona
	if p == nil {
		return identity{}
	}
	who := identity{user: p.login, password: s.traffic.app.password, parameters: map[string]string{
		"application_name": fmt.Sprintf("%s-%d", p.login, s.index%32),
	}}
	if p.atStartup {
		who.parameters["TimeZone"] = p.zone.name
	}
	return who
}

// settleIn sets the session up, as a pool's hook for new connections does.
func (s *session) settleIn(c conn) error {
	p := s.persona
	setup := key{tenant: p.tenant}.fill(setPath + "; SET app.tenant = {N}")
	if !p.atStartup {
		setup += "; SET TIME ZONE '" + p.zone.name + "'"
	}
	if p.timeout {
		setup += "; SET statement_timeout = '60s'"
	}
	for _, name := range p.featureNames() {
		setup += "; SET feature." + name + " = on"
	}
	if s.listensInApp() {
		setup += "; LISTEN drill_jobs"
	}
	if p.role != p.login {
		setup += "; SET ROLE " + p.role
	}
	if err := c.exec(setup); err != nil {
		return err
	}
	// A real connection is old, and has its commonest statements prepared.
	var common []string
	for rank, shape := range appReads[:6] {
		common = append(common, shape.texts[:len(entities)/(rank+2)]...)
	}
	return c.keep(common)
}

func (s *session) pickInApp() (history.Kind, int32) {
	k := key{tenant: s.persona.tenant, entity: ranked(s.random, len(entities)), id: s.someID()}
	writes, roll := s.random.Float64() < s.writeShare(), s.random.IntN(100)
	switch {
	case !writes && roll < 1:
		return history.Retune, k.truck()
	case !writes && roll < 16:
		return history.Lookup, s.traffic.app.lastMoved[k.tenant].Load()
	case !writes:
		return history.Lookup, k.truck()
	case roll < 25:
		return history.Move, k.truck()
	case roll < 40:
		return history.Ping, k.truck()
	case roll < 50:
		return history.Order, k.truck()
	case roll < 75:
		return history.Dispatch, k.truck()
	case roll < 97:
		return history.Booking, k.truck()
	default:
		return history.Survey, k.truck()
	}
}

func (s *session) someID() int {
	return int(s.zipf.Uint64())*s.traffic.cfg.Shards + s.traffic.cfg.Shard
}

func (s *session) sendInApp() error {
	switch s.op.Kind {
	case history.Lookup:
		return s.browse()
	case history.Move:
		s.committing = true
		return s.steps(s.ask(s.oneOf(appUpdates)))
	case history.Ping:
		s.committing = true
		return s.steps(s.ask(s.oneOf(appNotes)))
	case history.Order:
		c, pipelines := s.conn.(*pgxConn)
		if s.percent(5) {
			return s.block(s.ask(find), s.findOrCreate, s.ask(s.oneOf(appNotes)))
		}
		if !pipelines {
			return s.block(s.event(addEvent), s.ask(s.oneOf(appNotes)))
		}
		s.committing = true
		return s.steps(s.pipeline(c, addEvent, s.oneOf(appNotes)))
	case history.Dispatch:
		work := []func() error{s.ask(find), s.event(addEvent), s.ask(s.oneOf(appUpdates))}
		if s.percent(50) {
			work = append(work, s.ask(s.oneOf(appLineWrites)))
		}
		if s.percent(10) {
			work = append(work, s.ask(enqueue), s.ask(wakeWorkers))
		}
		return s.block(work...)
	case history.Booking:
		if s.percent(3) {
			return s.underSessionLock(s.booking()...)
		}
		return s.block(s.booking()...)
	case history.Survey:
		return s.block(s.event(addEvent), s.ask(s.oneOf(appReads)), s.ask(s.oneOf(appNotes)))
	default:
		return s.send()
	}
}

// browse reads: mostly by one statement, else by a pipeline, a block or a cursor. A few write, but none of the rows that are checked.
func (s *session) browse() error {
	c, pipelines := s.conn.(*pgxConn)
	switch roll := s.random.IntN(100); {
	case roll < 2:
		return s.steps(s.ask(healthCheck))
	case roll < 4:
		return s.block(s.ask(s.oneOf(appReads)), s.ask(findLines))
	case roll < 6:
		return s.blockAs(sql.TxOptions{ReadOnly: true}, s.ask(s.oneOf(appReads)), s.ask(findLines))
	case roll == 97 && s.percent(50):
		return s.block(s.ask(find), s.ask(deleteNoLine))
	case roll == 98 && s.percent(25):
		return s.workOffJobs()
	case roll == 99 && s.percent(25) && pipelines:
		return s.drawForm()
	case roll < 14 && pipelines:
		return s.steps(s.pipeline(c, s.oneOf(appReads), findLines, s.oneOf(appReads)))
	default:
		return s.steps(s.ask(s.oneOf(appReads)))
	}
}

// booking reads a generated id, and nests a block as ORMs do.
func (s *session) booking() []func() error {
	read, name := find, "active_record_1"
	if s.percent(30) {
		read = lockRow
	}
	if s.driver == "pgx-simple" { // Django never uses a name twice
		s.persona.savepoints++
		name = fmt.Sprintf("s%d%06d_x%d", s.traffic.cfg.Shard, s.index, s.persona.savepoints)
	}
	note := s.ask(s.oneOf(appNotes))
	work := append([]func() error{s.ask(read)}, s.eventWithID()...)
	switch roll := s.random.IntN(100); {
	case roll < 5:
		work = append(work, s.say("SAVEPOINT "+name), note, s.say("ROLLBACK TO SAVEPOINT "+name), note)
	case roll < 50:
		work = append(work, s.say("SAVEPOINT "+name), note, s.say("RELEASE SAVEPOINT "+name))
	default:
		work = append(work, note)
	}
	return append(work, s.ask(s.oneOf(appUpdates)))
}

// block runs the statements in a transaction. Some first say, for its duration, whom they act for.
func (s *session) block(work ...func() error) error { return s.blockAs(s.blockOptions(), work...) }

func (s *session) blockAs(options sql.TxOptions, work ...func() error) error {
	if err := s.statement(func() error { return s.conn.begin(options) }); err != nil {
		return err
	}
	if s.percent(20) {
		defer func(own string) { s.state.want = own }(s.state.want)
		s.state.want = fmt.Sprint("user-", s.op.ID)
		work = append([]func() error{s.ask(setUser)}, work...)
	}
	for _, statement := range work {
		if err := s.statement(statement); err != nil {
			return err
		}
		time.Sleep(s.traffic.cfg.Think)
	}
	return s.statement(s.commit)
}

// event inserts the operation's load.
func (s *session) event(insert *shape) func() error {
	return func() error {
		err := s.ask(insert)()
		if err == nil {
			s.op.First = s.traffic.Now()
		}
		return err
	}
}
