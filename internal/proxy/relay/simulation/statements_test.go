package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/proxy/seed"
	"holdfast/internal/shared/control"
)

// shape is a statement with # in place of its number, which is unique in a schedule.
type shape string

const (
	begin         shape = "begin"
	beginSnapshot shape = "begin isolation level repeatable read"
	commit        shape = "commit"
	rollback      shape = "rollback"
	savepoint     shape = "savepoint a"
	rollbackTo    shape = "rollback to a"
	release       shape = "release a"

	insertRow   shape = "insert into t values (#)"
	lockRow     shape = "update t set n = # where id = 'x'" // there is one row to lock
	derive      shape = "insert into t select count(*) + # from t"
	insertAside shape = "insert into u values (#)"
	deriveAside shape = "insert into t select count(*) + # from u"
	copyIn      shape = "copy t from stdin"

	readRow    shape = "select count(*) from t where n = #" // whether the statement's target has committed
	readAside  shape = "select from u where n = #"
	readSlowly shape = "select sum(n) from t where n > #"
	readMany   shape = "select * from t limit #"
	copyOut    shape = "copy (select * from t limit #) to stdout"
	mistake    shape = "select # / (n - n) from t"
	// readState is answered with all that the backend has of a session, whether it was asked for or not.
	readState shape = "select current_setting('app.tenant', true), #"

	setTenant    shape = "set app.tenant = #"
	setLocally   shape = "set local app.tenant = #"
	setByCall    shape = "select set_config('app.tenant', '#', false)"
	setMemory    shape = "set work_mem = #"
	setName      shape = "set application_name = #"
	resetAll     shape = "reset all"
	discardAll   shape = "discard all"
	makeTemp     shape = "create temp table if not exists scratch as select #"
	dropTemp     shape = "discard temp"
	takeAdvisory shape = "select pg_advisory_lock(#)"
	freeAdvisory shape = "select pg_advisory_unlock_all()"
	holdCursor   shape = "declare c cursor with hold for select #"
	closeCursors shape = "close all"

	listen   shape = "listen news"
	unlisten shape = "unlisten *"
	notify   shape = "notify news, '#'"

	// The number of the latest define decides what call does. See behaviour.
	define shape = "create or replace function f(int) returns text language sql as 'select #'"
	call   shape = "select f(#)"
)

var shapes = []shape{
	begin, commit, rollback, savepoint, rollbackTo, release, insertRow, lockRow, derive, insertAside, deriveAside, copyIn, readRow, readAside, readSlowly, readMany, copyOut, mistake, readState,
	setTenant, setLocally, setByCall, setMemory, setName, resetAll, discardAll, makeTemp, dropTemp, takeAdvisory, freeAdvisory, holdCursor, closeCursors,
	tryContested, freeContested, listen, unlisten, notify, define, call, drawID,
}

func (s shape) with(number string) string { return strings.Replace(string(s), "#", number, 1) }

func (s shape) takesParameter() bool {
	return slices.Contains([]shape{insertRow, drawID, lockRow, readRow, readSlowly, readMany, mistake, readState, takeAdvisory, call}, s)
}

// shapeOf undoes with. A parameter gives the number 1.
func shapeOf(text string) (shape, int) {
	const digits = "$0123456789"
	from := strings.IndexAny(text, digits)
	if from < 0 {
		return shape(text), 0
	}
	rest := strings.TrimLeft(text[from:], digits)
	n, _ := strconv.Atoi(strings.TrimPrefix(text[from:len(text)-len(rest)], "$"))
	return shape(text[:from] + "#" + rest), n
}

type behaviour int

const (
	doesNothing behaviour = iota
	writesRow
	readsTenant
	behaviours // of which a definition's number chooses one
	takesLock  // only where a scene says so
)

// behaviour is what the function does under the definition with that number.
func (w *world) behaviour(definition int) behaviour {
	if w.drawn[definition].locks {
		return takesLock
	}
	return behaviour(definition) % behaviours
}

// statement is one that a client has drawn, and what has come of it.
type statement struct {
	shape
	n       int
	target  *statement  // of readRow
	chunks  int         // rows of a large result, or messages of a COPY
	size    int         // of each
	drawnAt control.LSN // up to where the primary showed all
	by      *client
	locks   bool // a definition under which the function takes an advisory lock

	tenure, toldTenure int // that it has begun, and the latest that anybody knew of when it was drawn

	verdict  verdict
	commits  []*transaction // that hold its row, in the surviving log
	after    int            // in its latest run: whose lock it followed, how many commits it counted, or its id
	toldOf   int            // after, when its client had its reply in an open block, or else -1
	runs     int
	happened bool // a client has been shown its row or its notification
}

// verdict is what a client is entitled to believe of a statement's row.
type verdict int

const (
	uncommitted verdict = iota
	committed
	unknown
)

func (st *statement) String() string { return fmt.Sprintf("%q", st.with(strconv.Itoa(st.n))) }

// chunk is the start of one of its rows or messages.
func (st *statement) chunk(i int) []byte { return fmt.Appendf(nil, "%d %d ", st.n, i) }

// state is what a rollback takes back. A backend has one, and so has each client, for what it expects.
type state struct {
	settings, local map[string]string
	temp, cursor    int
	listens         []string
	writes          []write
}

// write is a statement whose effect lasts if its transaction commits.
type write struct {
	*statement
	after int // see statement
}

// set copies the map, so that a state can be kept by assignment.
func set(settings *map[string]string, name string, value *string) {
	changed := map[string]string{}
	maps.Copy(changed, *settings)
	if delete(changed, name); value != nil {
		changed[name] = *value
	}
	*settings = changed
}

// scope is a session's state through its transactions and savepoints.
type scope struct {
	state
	defaults   map[string]string
	saved      state // at the start of the transaction
	savepoints []state
	advisory   []int
	contested  int // how often it holds that lock
	generator  seed.Generator
}

func (s *scope) setting(name string) (string, bool) {
	for _, layer := range []map[string]string{s.local, s.settings, s.defaults} {
		if value, ok := layer[name]; ok {
			return value, true
		}
	}
	return "", false
}

func (s *scope) assign(name string, value *string, locally bool) {
	if !locally {
		set(&s.settings, name, value)
		set(&s.local, name, nil)
	} else if set(&s.local, name, value); value == nil {
		s.local[name] = s.defaults[name]
	}
}

func (s *scope) describe(user string) string {
	tenant, _ := s.setting("app.tenant")
	memory, _ := s.setting("work_mem")
	name, _ := s.setting("application_name")
	return fmt.Sprintf("%s: tenant %q, memory %q, name %q, temp %d, cursor %d, locks %v and %d", user, tenant, memory, name, s.temp, s.cursor, s.advisory, min(1, s.contested)) // only an unlock shows a count
}

// apply does what a statement that succeeds does to its session.
func (s *scope) apply(what shape, n int) {
	value := strconv.Itoa(n)
	switch what {
	case savepoint:
		s.savepoints = append(s.savepoints, s.state)
	case rollbackTo:
		s.state = s.savepoints[len(s.savepoints)-1]
	case release:
		s.savepoints = s.savepoints[:len(s.savepoints)-1]
	case setTenant, setLocally, setByCall:
		s.assign("app.tenant", &value, what == setLocally)
	case setMemory:
		s.assign("work_mem", &value, false)
	case setName:
		s.assign("application_name", &value, false)
	case resetAll:
		s.settings, s.local = nil, nil
	case discardAll:
		s.state, s.advisory, s.contested = state{}, nil, 0
	case makeTemp:
		s.temp = max(s.temp, n)
	case dropTemp:
		s.temp = 0
	case takeAdvisory:
		s.advisory = append(s.advisory, n)
	case freeAdvisory:
		s.advisory, s.contested = nil, 0
	case holdCursor:
		s.cursor = n
	case closeCursors:
		s.cursor = 0
	case listen:
		s.listens = append(slices.Clip(s.listens), "news")
	case unlisten:
		s.listens = nil
	}
}

func (s *scope) write(st *statement) { s.writes = append(slices.Clip(s.writes), write{st, st.after}) }

func (s *state) wrote(st *statement) bool {
	return slices.ContainsFunc(s.writes, func(w write) bool { return w.statement == st })
}

// end finishes the transaction.
func (s *scope) end(commits bool) {
	if !commits {
		s.state = s.saved
	}
	s.local, s.writes, s.savepoints = nil, nil, nil
	s.saved = s.state
}
