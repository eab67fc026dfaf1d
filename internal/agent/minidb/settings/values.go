// Package settings holds the run-time parameters of a session of the built-in
// database. Changes follow the fate of their transaction or savepoint.
package settings

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
)

// The isolation levels that differ.
const (
	ReadCommitted  = "read committed"
	RepeatableRead = "repeatable read"
)

// Mode is the characteristics of a transaction.
type Mode struct {
	Isolation            string
	ReadOnly, Deferrable bool
	standby              bool // it began before this node was promoted
}

// Values is the settings of one session. Only its methods change its fields.
type Values struct {
	Mode                                                    Mode
	Zone                                                    *time.Location
	MinMessages                                             string
	StatementTimeout, IdleTimeout, IdleInTransactionTimeout time.Duration
	// Changes counts changes of the settings that are not custom.
	Changes int

	store    *store.Store
	txn      *store.Txn
	nested   func() bool
	defaults Mode
	entries  map[string]*entry
	undo     []saved
}

type state struct {
	current   string
	committed string // what it becomes at commit, which undoes SET LOCAL
}

type entry struct {
	state
	reset      string
	definition *definition // nil for a custom setting
}

type saved struct {
	entry *entry
	state state
}

// New returns the settings of a new session. given holds the initial values that
// depend on the connection, and nested tells whether a savepoint is open.
func New(db *store.Store, txn *store.Txn, given map[string]string, nested func() bool) *Values {
	v := &Values{store: db, txn: txn, nested: nested, entries: map[string]*entry{}}
	for name, d := range definitions {
		e := &entry{reset: cmp.Or(given[name], d.initial), definition: d}
		v.entries[name] = e
		v.assign(e, state{e.reset, e.reset})
	}
	return v
}

// Start applies a parameter of the startup packet, to which RESET will return.
func (v *Values) Start(name, text string) {
	v.Set(name, &text, false)
	if e := v.entries[strings.ToLower(name)]; e != nil {
		e.reset = e.current
	}
	v.Commit()
}

func (v *Values) assign(e *entry, to state) {
	changed := e.current != to.current
	if e.state = to; changed && e.definition != nil {
		if v.Changes++; e.definition.apply != nil {
			e.definition.apply(v, to.current)
		}
	}
}

// Spelling gives a name as SHOW heads its column.
func Spelling(name string) string {
	if d := definitions[strings.ToLower(name)]; d != nil {
		return d.name
	}
	return name
}

// Lookup reads a setting, if it exists.
func (v *Values) Lookup(name string) (string, bool) {
	switch name = strings.ToLower(name); name {
	case "transaction_isolation":
		return v.Mode.Isolation, true
	case "transaction_read_only":
		return onOff(v.Mode.ReadOnly), true
	case "transaction_deferrable":
		return onOff(v.Mode.Deferrable), true
	case "in_hot_standby":
		return onOff(!v.store.Writable()), true
	}
	if e := v.entries[name]; e != nil {
		return e.current, true
	}
	return "", false
}

// Get reads a setting that must exist.
func (v *Values) Get(name string) string {
	text, ok := v.Lookup(name)
	if !ok {
		raiseUnknown(name)
	}
	return text
}

func raiseUnknown(name string) {
	sqlerr.Raise("42704", `unrecognized configuration parameter "%s"`, name)
}

// Set changes a setting, or resets it if text is nil.
func (v *Values) Set(name string, text *string, local bool) {
	key := strings.ToLower(name)
	e := v.entries[key]
	if e == nil {
		if strings.HasPrefix(key, "transaction_") && definitions["default_"+key] != nil {
			v.setMode(key, text)
			return
		}
		if !strings.Contains(key, ".") {
			raiseUnknown(name)
		} else if slices.Contains(strings.Split(key, "."), "") {
			sqlerr.Raise("42602", `invalid configuration parameter name "%s"`, name)
		}
		e = &entry{} // as in PostgreSQL, it now exists for good
		v.entries[key] = e
	}
	to := state{e.reset, e.committed}
	switch d := e.definition; {
	case d != nil && d.check == nil:
		sqlerr.Raise("55P02", `parameter "%s" cannot be changed`, d.name)
	case text == nil:
	case d == nil:
		to.current = *text
	case key == "session_authorization":
		to.current = only(e.reset)(key, *text)
	default:
		to.current = d.check(d.name, *text)
	}
	if !local {
		to.committed = to.current
	}
	if to != e.state {
		v.undo = append(v.undo, saved{e, e.state})
		v.assign(e, to)
	}
}

func (v *Values) setMode(name string, text *string) {
	d := definitions["default_"+name]
	to := d.initial
	if text != nil {
		to = d.check(name, *text)
	}
	late := v.txn.HasSnapshot() || v.nested()
	switch name {
	case "transaction_isolation":
		if late && to != v.Mode.Isolation {
			sqlerr.Raise("25001", "SET TRANSACTION ISOLATION LEVEL must be called before any query")
		}
		v.Mode.Isolation = to
	case "transaction_read_only":
		if to == "off" && v.Mode.ReadOnly && late {
			sqlerr.Raise("25001", "transaction read-write mode must be set before any query")
		} else if to == "off" && v.Mode.standby {
			sqlerr.Raise("0A000", "cannot set transaction read-write mode during recovery")
		}
		v.Mode.ReadOnly = to == "on"
	default:
		if late {
			sqlerr.Raise("25001", "SET TRANSACTION [NOT] DEFERRABLE must be called before any query")
		}
		v.Mode.Deferrable = to == "on"
	}
	v.SetMode(v.Mode)
}

// SetMode gives the transaction the characteristics of an earlier one.
func (v *Values) SetMode(m Mode) { v.Mode, v.txn.Repeatable = m, m.Isolation == RepeatableRead }

// ResetAll resets every setting that can be changed.
func (v *Values) ResetAll() {
	for name, e := range v.entries {
		if e.definition == nil || e.definition.check != nil {
			v.Set(name, nil, false)
		}
	}
}

// Begin starts a transaction with the default characteristics.
func (v *Values) Begin() {
	m := v.defaults
	m.standby = !v.store.Writable()
	m.ReadOnly = m.ReadOnly || m.standby
	v.SetMode(m)
}

// Savepoint is a state to which the settings can return. Its zero value is the transaction's start.
type Savepoint int

// Savepoint notes the present state.
func (v *Values) Savepoint() Savepoint { return Savepoint(len(v.undo)) }

// RollbackTo undoes the changes made since a savepoint.
func (v *Values) RollbackTo(to Savepoint) {
	for _, s := range slices.Backward(v.undo[to:]) {
		v.assign(s.entry, s.state)
	}
	v.undo = v.undo[:to]
}

// Commit keeps the transaction's changes, except the local ones.
func (v *Values) Commit() {
	for _, s := range v.undo {
		v.assign(s.entry, state{s.entry.committed, s.entry.committed})
	}
	v.undo = v.undo[:0]
}
