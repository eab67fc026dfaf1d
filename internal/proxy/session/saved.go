package session

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"holdfast/internal/proxy/checkpoint"
)

// A session's values are kept in a checkpoint.Slot as a log of changes, which
// starts afresh when it has doubled. Its entries are part of checkpoint.Format.

// The kinds of entry.
const (
	allStartup = iota + 1
	allSettings
	someStartup
	someSettings
	greetedParameters
	toldParameters
	standingParameters
	putStatement
	dropStatement
	allSequences
	allUnknown
)

// changes is what has been done to a Settings since it was saved. The zero value means anything.
type changes struct {
	stamp  uint32 // of that save
	places uint32 // a bit for each place, modulo 32, whose value may differ
}

var stamps atomic.Uint32

// Values points to what a session holds between two transactions.
type Values struct {
	Startup, Settings *Settings
	// Standing is what the server would report, of which the client may have yet to be told.
	Greeted, Told, Standing *Parameters
	Statements              *Statements
	Sequences               Sequences
	Unknown                 []string
}

// Saver writes one session's log. The zero value has written nothing.
type Saver struct {
	told, standing    *Parameters
	latest            *Parameters // that it has shared
	latestAt          checkpoint.Shared
	startup, settings uint32 // their stamps
	limit             uint32 // the length at which the log starts afresh; zero if it must
	sequences         uint64 // their hash
	unknown           []string
}

// Save logs what has changed. The changes to the statements must be those since the last call.
func (v *Saver) Save(slot *checkpoint.Slot, from *Values) {
	const slack = 256
	afresh := slot.Len(checkpoint.State) >= int(v.limit) || slot.Shares() > 2*from.Statements.Len()+16
	log := slot.Scratch()
	if afresh {
		v.Drop(slot)
		log = v.appendParameters(append(log, greetedParameters), slot, from.Greeted)
		for name, st := range from.Statements.named {
			log = v.appendChange(log, slot, name, st)
		}
		v.saveUnnamed(slot, log[len(log):], from.Statements.unnamed)
	} else if from.Statements.Mark() > 0 {
		log = v.appendChanges(log, slot, from.Statements.log, true)
	}
	log = from.Startup.appendChanges(log, &v.startup, allStartup, someStartup)
	log = from.Settings.appendChanges(log, &v.settings, allSettings, someSettings)
	if log = v.appendTold(log, slot, from.Told); from.Standing != v.standing {
		v.standing, log = from.Standing, v.appendParameters(append(log, standingParameters), slot, from.Standing)
	}
	if hash := from.Sequences.hash(); hash != v.sequences {
		v.sequences, log = hash, checkpoint.AppendUint(append(log, allSequences), len(from.Sequences))
		for _, s := range from.Sequences {
			log = checkpoint.AppendBytes(checkpoint.AppendUint(log, s.oid), s.value)
		}
	}
	if !slices.Equal(from.Unknown, v.unknown) {
		v.unknown, log = slices.Clone(from.Unknown), checkpoint.AppendTexts(append(log, allUnknown), from.Unknown)
	}
	if slot.Append(checkpoint.State, log); afresh {
		v.limit = uint32(2*len(log) + slack)
	}
	slot.KeepScratch(log)
}

// Has reports, quickly, whether Save would find nothing to do. It may say no in doubt.
func (v *Saver) Has(startup, settings *Settings, told *Parameters, statements *Statements, sequences Sequences) bool {
	return len(statements.log) == 0 && v.limit != 0 && settings.changes == changes{stamp: v.settings} && startup.changes == changes{stamp: v.startup} &&
		told == v.told && told == v.standing && len(v.unknown) == 0 && sequences.hash() == v.sequences
}

// Told returns the parameters that the log says the client knows.
func (v *Saver) Told() *Parameters { return v.told }

// Drop empties the log. The next Save starts it afresh.
func (v *Saver) Drop(slot *checkpoint.Slot) {
	*v = Saver{}
	slot.Trim(checkpoint.State, 0)
	slot.Trim(checkpoint.Unnamed, 0)
	slot.Unshare()
}

// SaveTold is for the middle of a transaction. It logs only what the client has been told: the
// parameters, and the changes to the statements from one Mark to another.
func (v *Saver) SaveTold(slot *checkpoint.Slot, told *Parameters, statements *Statements, from, to int) {
	log := v.appendTold(slot.Scratch(), slot, told)
	if from < to {
		log = v.appendChanges(log, slot, statements.log[from:to], true)
	}
	slot.Append(checkpoint.State, log)
	slot.KeepScratch(log)
}

// AppendUntold appends the changes to the statements from a Mark on, for Restorer.Load. They are not logged.
func (v *Saver) AppendUntold(dst []byte, slot *checkpoint.Slot, statements *Statements, from int) []byte {
	return v.appendChanges(dst, slot, statements.log[min(from, len(statements.log)):], false)
}

// Revised follows a change to a statement itself.
func (v *Saver) Revised(st *Statement, in *Statements) {
	if !slices.ContainsFunc(in.log, func(c Change) bool { return c.after == st }) {
		v.limit = 0
	}
}

func (v *Saver) appendTold(log []byte, slot *checkpoint.Slot, told *Parameters) []byte {
	if told == v.told {
		return log
	}
	v.told = told
	return v.appendParameters(append(log, toldParameters), slot, told)
}

// appendChanges leaves out all but the last to the unnamed statement. That changes with nearly
// every request of some drivers, so with apart it has a tape of its own.
func (v *Saver) appendChanges(log []byte, slot *checkpoint.Slot, changes []Change, apart bool) []byte {
	var unnamed *Change
	for i := range changes {
		if c := &changes[i]; c.name == "" {
			unnamed = c
		} else {
			log = v.appendChange(log, slot, c.name, c.after)
		}
	}
	if unnamed != nil && apart {
		v.saveUnnamed(slot, log[len(log):], unnamed.after)
	} else if unnamed != nil {
		log = v.appendChange(log, slot, "", unnamed.after)
	}
	return log
}

func (v *Saver) saveUnnamed(slot *checkpoint.Slot, scratch []byte, st *Statement) {
	if slot.Trim(checkpoint.Unnamed, 0); st != nil {
		slot.Append(checkpoint.Unnamed, v.appendChange(scratch, slot, "", st))
	}
}

func (v *Saver) appendChange(log []byte, slot *checkpoint.Slot, name string, st *Statement) []byte {
	if st == nil {
		return checkpoint.AppendBytes(append(log, dropStatement), name)
	}
	log = checkpoint.AppendUint(checkpoint.AppendBytes(append(log, putStatement), name), st.Made)
	log = v.appendParameters(log, slot, st.Parsed)
	start := len(log)
	if log = st.appendDefinition(log); name == "" {
		return log
	}
	return checkpoint.AppendShared(log[:start], slot.Share(log[start:]))
}

// appendDefinition appends what equal statements of other sessions have too.
func (st *Statement) appendDefinition(dst []byte) []byte {
	rows := st.Shape != 0 && !st.HasNoRows()
	dst = checkpoint.AppendUint(checkpoint.AppendFlags(dst, st.SQL, false, rows), st.Shape)
	for _, text := range [...][]byte{st.Text, st.Types, st.Source, st.Within, st.Columns} {
		dst = checkpoint.AppendBytes(dst, text)
	}
	if dst = checkpoint.AppendBytes(dst, st.Alias); rows {
		dst = checkpoint.AppendBytes(dst, st.results.Value())
	}
	return st.Quiet.appendPairs(dst, ^uint32(0))
}

func (st *PortableStatement) readDefinition(r *checkpoint.Reader) {
	var unused, rows bool
	r.Flags(&st.SQL, &unused, &rows)
	st.Shape, st.Text, st.Types, st.Source, st.Within, st.Columns = r.Uint(), r.Bytes(), r.Bytes(), r.Bytes(), r.Bytes(), r.Bytes()
	if st.Alias = r.Text(); rows {
		st.Results = new(r.Bytes())
	}
	st.Quiet = readPairs(r)
}

func (v *Saver) appendParameters(log []byte, slot *checkpoint.Slot, p *Parameters) []byte {
	if p != v.latest {
		start := len(log)
		log = p.values.appendPairs(log, ^uint32(0))
		v.latest, v.latestAt, log = p, slot.Share(log[start:]), log[:start]
	}
	return checkpoint.AppendShared(log, v.latestAt)
}

// appendChanges appends an entry unless s is as it was when it got the stamp.
func (s *Settings) appendChanges(log []byte, stamp *uint32, all, some byte) []byte {
	switch {
	case *stamp == 0 || s.changes.stamp != *stamp:
		log = s.appendPairs(append(log, all), ^uint32(0))
	case s.changes.places != 0:
		log = s.appendPairs(append(log, some), s.changes.places)
	default:
		return log
	}
	*stamp = stamps.Add(1)
	s.changes = changes{stamp: *stamp}
	return log
}

// appendPairs appends those at the places, which are as in changes.
func (s *Settings) appendPairs(dst []byte, places uint32) []byte {
	for i := range s.pairs {
		if p := &s.pairs[i]; places&(1<<(i%32)) != 0 {
			dst = checkpoint.AppendBytes(checkpoint.AppendBytes(append(dst, 1), p.name.Value()), p.value)
		}
	}
	return append(dst, 0)
}

func readPairs(r *checkpoint.Reader) (flat []string) {
	for r.Uint() != 0 {
		flat = append(flat, r.Text(), r.Text())
	}
	return flat
}

func (s Sequences) hash() (sum uint64) {
	for _, v := range s {
		sum = (sum+uint64(v.oid)+1)*0x9e3779b97f4a7c15 + xxh3.HashString(v.value)
	}
	return sum
}

// loaded is a session's values as far as its log has been read.
type loaded struct {
	Portable
	standing   int
	sequences  Sequences
	saved      *checkpoint.Saved
	places     map[checkpoint.Shared]int // in Parameters
	statements map[string]PortableStatement
	dropped    []string
}

// Loaded is a session's values, as a Saver has left them.
type Loaded struct {
	*State
	Standing *Parameters // see Values
	Untold   []Change    // for Statements.Redo
}

// Load is Restore for what a Saver has written. untold is empty, or from AppendUntold.
func (r *Restorer) Load(saved *checkpoint.Saved, untold []byte) (Loaded, error) {
	l := &loaded{saved: saved, places: map[checkpoint.Shared]int{}, statements: map[string]PortableStatement{}}
	for _, which := range [...]checkpoint.Tape{checkpoint.State, checkpoint.Unnamed} {
		log, err := saved.Tape(which)
		if err == nil {
			err = l.apply(checkpoint.NewReader(log))
		}
		if err != nil {
			return Loaded{}, err
		}
	}
	l.Statements = slices.Collect(maps.Values(l.statements))
	s, standing := r.Restore(&l.Portable), unflatten(l.Parameters[l.standing])
	s.Sequences = l.sequences
	result := Loaded{State: s, Standing: r.parameters[standing.Hash()]}
	if len(untold) == 0 {
		return result, nil
	}
	clear(l.statements)
	l.dropped = nil
	if err := l.apply(checkpoint.NewReader(untold)); err != nil {
		return Loaded{}, err
	}
	for _, name := range l.dropped {
		result.Untold = append(result.Untold, Change{name: name})
	}
	later := r.Restore(&Portable{Parameters: l.Parameters, Statements: slices.Collect(maps.Values(l.statements))})
	for name := range l.statements {
		result.Untold = append(result.Untold, Change{name: name, after: later.Statements.Get([]byte(name))})
	}
	return result, nil
}

func (l *loaded) apply(r *checkpoint.Reader) (err error) {
	for r.More() && err == nil {
		switch r.Uint() {
		case allStartup:
			l.Startup = readPairs(r)
		case allSettings:
			l.Settings = readPairs(r)
		case someStartup:
			l.Startup = append(l.Startup, readPairs(r)...) // the later value counts
		case someSettings:
			l.Settings = append(l.Settings, readPairs(r)...)
		case greetedParameters:
			l.Greeted, err = l.readParameters(r)
		case toldParameters:
			l.Told, err = l.readParameters(r)
		case standingParameters:
			l.standing, err = l.readParameters(r)
		case putStatement:
			err = l.readStatement(r)
		case dropStatement:
			name := r.Text()
			delete(l.statements, name)
			l.dropped = append(l.dropped, name)
		case allSequences:
			l.sequences = nil
			for range r.Count() {
				l.sequences.Set(uint32(r.Uint()), r.Text())
			}
		case allUnknown:
			l.Unknown = r.Texts()
		default:
			return checkpoint.ErrDamaged
		}
	}
	if err != nil {
		return err
	}
	return r.Err()
}

func (l *loaded) readParameters(r *checkpoint.Reader) (place int, err error) {
	name := r.Shared()
	if place, known := l.places[name]; known {
		return place, nil
	}
	pairs, err := l.saved.Shared(name)
	l.places[name], l.Parameters = len(l.Parameters), append(l.Parameters, readPairs(checkpoint.NewReader(pairs)))
	return len(l.Parameters) - 1, err
}

func (l *loaded) readStatement(r *checkpoint.Reader) (err error) {
	st := PortableStatement{Name: r.Text(), Made: int64(r.Uint())}
	if st.Parsed, err = l.readParameters(r); err != nil {
		return err
	}
	if st.Name != "" {
		definition, err := l.saved.Shared(r.Shared())
		if err != nil {
			return err
		}
		r = checkpoint.NewReader(definition)
	}
	st.readDefinition(r)
	l.statements[st.Name] = st
	return r.Err()
}
