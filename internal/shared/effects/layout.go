package effects

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/sqltext"
)

// Column is a column whose value the server makes up in a way that a replay can repeat.
type Column struct {
	Name     string `json:"n"`
	Sequence uint32 `json:"q,omitempty"` // its default is exactly the next value of this one
	UUID     bool   `json:"u,omitempty"` // or exactly a random UUID
	UUID7    bool   `json:"7,omitempty"` // or exactly one of version 7
	Stamp    bool   `json:"w,omitempty"` // or exactly the wall clock's time
	Clock    string `json:"t,omitempty"` // or this SQL, which depends only on the transaction's time
	Computed bool   `json:"c,omitempty"` // it is computed from the others
}

// MakesUUID reports whether its default is one of either kind.
func (c Column) MakesUUID() bool { return c.UUID || c.UUID7 }

// layout is what a replay must know of a table to give such columns their values. A table with rules has none.
type layout struct {
	Generated []Column `json:"g,omitempty"`
	Currvals  []Column `json:"v,omitempty"` // the columns whose default is exactly the currval of their Sequence
	Before    []nodeID `json:"b,omitempty"` // the functions of its BEFORE INSERT row triggers
	Columns   []byte   `json:"m,omitempty"` // as in a unit, for an engine that has no pg_catalog. Only Generated then draws.

	Descends bool `json:"d,omitempty"` // it is no table, but such a sequence

	Unique map[string][]string `json:"u,omitempty"` // the columns of its unique constraints and of its primary key, unless that has the usual name
}

const layoutQuery = `select c.oid, (select string_agg(tgfoid::text, ' ' order by t.oid) from pg_trigger t
		where tgrelid = c.oid and tgtype & 7 = 7 and tgenabled <> 'D' and tgfoid >= 16384), relkind = 'S'
	from pg_class c where c.oid WANTED and (relkind in ('r', 'p') and relpersistence = 'p' and not exists (select from pg_rewrite where ev_class = c.oid)
		or relkind = 'S' and (select seqincrement < 0 from pg_sequence where seqrelid = c.oid))`

func (l *loader) layout(r row) {
	if u := l.units[l.action(r.oid(0), actRead)]; u != nil {
		u.Layout = &layout{Descends: r.flag(2)}
		for oid := range strings.FieldsSeq(r.text(1)) {
			u.Layout.Before = append(u.Layout.Before, nodeOf(ofFunction, parseOID(oid), functionCall))
		}
	}
}

// generatedColumn takes the same row as column.
func (l *loader) generatedColumn(r row) {
	u, column := l.units[l.action(r.oid(0), actRead)], Column{Sequence: r.oid(5), Computed: r.text(3) != ""}
	if u == nil || u.Layout == nil {
		return
	}
	list, isCurrval := &u.Layout.Generated, false
	if column == (Column{}) {
		if column, isCurrval = l.readDefault(r[4]); isCurrval {
			list = &u.Layout.Currvals
		}
	}
	if column != (Column{}) {
		column.Name = r.text(1)
		*list = append(*list, column)
	}
}

func builtLayout(columns []Column) *layout {
	built := &layout{}
	for _, c := range columns {
		if built.Columns = slices.Concat(built.Columns, shortHash(c.Name), shortHash("")); c != (Column{Name: c.Name}) {
			built.Generated = append(built.Generated, c)
		}
	}
	return built
}

// UUID7 is the function whose UUIDs begin with the time.
const UUID7 = "uuidv7"

// MakesUUID reports whether a function of that name gives a random UUID.
func MakesUUID(function string) bool {
	return function == "gen_random_uuid" || function == "uuidv4" || function == "uuid_generate_v4" || function == UUID7
}

func (w *walker) noteGenerator(keepable, uuid bool) {
	if st := w.top; st != nil {
		st.Keepable, st.MakesUUID = st.Keepable || keepable, st.MakesUUID || uuid
	}
}

// generatedBut notes the generated columns that an insert does not give, and reports whether those are all of its defaults.
func (w *walker) generatedBut(given []string, r *relation) (all bool) {
	table := w.catalog.unit(r.Actions[actRead]).Layout
	if table == nil {
		return false
	}
	for _, column := range table.Generated {
		w.noteGenerator(!column.Computed, column.MakesUUID()) // it may be given as DEFAULT
		switch {
		case table.Columns == nil || slices.Contains(given, column.Name):
		case column.Sequence != 0:
			w.Flags, w.Sequences = w.Flags|advances, append(w.Sequences, column.Sequence)
		case column.Clock != "":
			w.Flags |= TransactionTime
		}
	}
	return table.Columns != nil
}

// Scope looks names up as one session would.
type Scope struct {
	*Analyzer
	Lexing Lexing
	Path   string // search_path, or empty if that is not known
	Sight  string // see Analyzer.Along
}

// Analyze leaves out what the session cannot find.
func (s Scope) Analyze(text []byte, lexing Lexing) *Query {
	return s.Along(s.Sight).Analyze(text, lexing)
}

// reaches reports whether a name with this qualifier, or with none, may lead to a schema.
func (s Scope) reaches(qualifier, schema string) bool {
	if schema == "" || qualifier != "" || s.Path == "" {
		return schema == "" || qualifier == "" || qualifier == schema
	}
	for entry := range strings.SplitSeq(s.Path, ",") {
		name := strings.Trim(entry, "\" \t\n\r\f\v")
		if strings.EqualFold(name, schema) || strings.ContainsAny(schema, `," `) || len(name) > sqltext.MaxNameLength || !IsASCII(name) ||
			name == "$user" && slices.Contains(s.catalog.RoleSchemas, schema) {
			return true
		}
	}
	return false
}

func (s Scope) relations(schema, name string) (found []*unit) {
	for _, r := range s.catalog.named(name).relations {
		if s.reaches(schema, r.Schema) {
			found = append(found, s.catalog.unit(r.Actions[actRead]))
		}
	}
	return found
}

// Sequences returns those that the text of a regclass may stand for.
func (s Scope) Sequences(regclass string) (oids []uint32) {
	if _, err := strconv.ParseUint(regclass, 10, 32); err == nil {
		return s.Drawing(regclass, s.Lexing).Sequences
	}
	if schema, name, ok := sqltext.SplitQualified(regclass, s.Lexing.Dialect()); ok {
		for _, u := range s.relations(schema, name) {
			if u.Sequence {
				oids = append(oids, u.node(u.ID.at(actAdvance)).Sequences...)
			}
		}
	}
	return oids
}

// Descends reports whether a sequence does.
func (s Scope) Descends(sequence uint32) bool {
	u := s.catalog.unit(nodeOf(ofRelation, sequence, actRead))
	return u != nil && u.Layout != nil && u.Layout.Descends
}

// IsPlain reports whether no function or operator of that name runs a user's code, nor any cast to a type of that name.
func (s Scope) IsPlain(name string) bool {
	return !newAnalysis(s.catalog).anyActs(slices.Concat(s.catalog.named(name).functions, s.catalog.operators[name], s.catalog.casts[name]))
}

// Target is the table of a write. It stands for several if the name may, and they are alike.
type Target struct {
	Generated []Column
	Key       []string // the columns of its primary key

	catalog *catalog
	tables  []*unit
}

// Target returns nil unless the name leads only to tables without rules, which have the same columns.
func (s Scope) Target(schema, name string) *Target {
	tables := s.relations(schema, name)
	alike := func(a, b Column) bool {
		a.Sequence, b.Sequence = min(a.Sequence, 1), min(b.Sequence, 1)
		return a == b
	}
	if len(tables) == 0 || slices.ContainsFunc(tables, func(u *unit) bool {
		return u.Layout == nil || u.Sequence || !slices.Equal(u.columnNames(), tables[0].columnNames()) || !slices.Equal(u.Key, tables[0].Key) ||
			!slices.EqualFunc(u.Layout.Generated, tables[0].Layout.Generated, alike)
	}) {
		return nil
	}
	return &Target{tables[0].Layout.Generated, tables[0].Key, s.catalog, tables}
}

// DefaultsToCurrval reports whether q names a table with a default that is the currval of a wanted sequence.
func (a *Analyzer) DefaultsToCurrval(q *Query, wanted func(sequence uint32) bool) bool {
	for _, name := range q.Names() {
		for _, u := range (Scope{Analyzer: a}).relations("", name) {
			if u != nil && u.Layout != nil && slices.ContainsFunc(u.Layout.Currvals, func(c Column) bool { return wanted(c.Sequence) }) {
				return true
			}
		}
	}
	return false
}

// ByCurrvals returns the target with the columns whose default is a currval as its Generated, or nil if there is none or its tables differ in those.
func (t *Target) ByCurrvals() *Target {
	if t == nil {
		return nil
	}
	columns := t.tables[0].Layout.Currvals
	if columns == nil || slices.ContainsFunc(t.tables, func(u *unit) bool { return !slices.Equal(u.Layout.Currvals, columns) }) {
		return nil
	}
	return &Target{columns, t.Key, t.catalog, t.tables}
}

// TargetNamed is Target for the text of a regclass.
func (s Scope) TargetNamed(regclass string) *Target {
	if schema, name, ok := sqltext.SplitQualified(regclass, s.Lexing.Dialect()); ok {
		return s.Target(schema, name)
	}
	return nil
}

// columnNames returns their shortHashes.
func (u *unit) columnNames() (names []string) {
	size := len(shortHash(""))
	for column := range slices.Chunk(slices.Concat(u.Columns, u.Layout.Columns), 2*size) {
		names = append(names, string(column[:size]))
	}
	return names
}

// Width counts the columns.
func (t *Target) Width() int { return len(t.tables[0].columnNames()) }

// Place returns that of a column among them, from 0, or -1 if it cannot be told.
func (t *Target) Place(column string) int {
	names, hash := t.tables[0].columnNames(), string(shortHash(column))
	if at := slices.Index(names, hash); !slices.Contains(names[at+1:], hash) {
		return at
	}
	return -1
}

// Has reports whether the column at a place may have that name.
func (t *Target) Has(place int, column string) bool {
	columns := t.tables[0].Columns
	if columns == nil {
		columns = t.tables[0].Layout.Columns
	}
	return bytes.HasPrefix(columns[place*2*shortHashSize:], shortHash(column))
}

// SequencesOf returns those that the default of a column may draw on.
func (t *Target) SequencesOf(column string) (oids []uint32) {
	for _, u := range t.tables {
		for _, c := range u.Layout.Generated {
			if c.Name == column && c.Sequence != 0 {
				oids = append(oids, c.Sequence)
			}
		}
	}
	return oids
}

// Triggered reports whether a trigger sees a new row before it is inserted.
func (t *Target) Triggered() bool { return len(t.triggers()) > 0 }

// triggers returns the functions of such triggers, also on partitions.
func (t *Target) triggers() (functions []nodeID) {
	var inserts []nodeID
	for _, u := range t.tables {
		inserts = append(inserts, u.ID.at(actInsert))
	}
	newAnalysis(t.catalog).reach(inserts, func(n *node) ([]nodeID, bool) {
		if n.ID.kind() != ofRelation || n.ID.slot() != actInsert {
			return nil, true
		}
		if table := t.catalog.unit(n.ID).Layout; table != nil {
			functions = append(functions, table.Before...)
		} else {
			functions = append(functions, 0)
		}
		return n.Uses, true
	})
	return functions
}

var returnsRow = regexp.MustCompile(`(?i)\breturn\b\s*([^;]*?)\s*;`)

// MayReplace reports whether such a trigger may give a column another value.
func (t *Target) MayReplace(column string) bool {
	return slices.ContainsFunc(t.triggers(), func(function nodeID) bool {
		body := t.catalog.bodyOf(function).PLpgSQL
		return body == "" || replacesField(body, column)
	})
}

// exactColumnTypes are those that store an id, a UUID or a time as it is given, as shortHash has them. The first is for a layout without types.
var exactColumnTypes = func() (hashes [][]byte) {
	for dataType := range strings.SplitSeq(" 20,-1,0 21,-1,0 23,-1,0 1700,-1,0 2950,-1,0 1184,-1,0 114,-1,0 3802,-1,0 25,-1,100 1043,-1,100", " ") {
		hashes = append(hashes, shortHash(dataType))
	}
	return hashes
}()

// StoresAsGiven reports whether an INSERT leaves such a value unchanged in a column. A trigger may replace it, and a type may round it.
func (t *Target) StoresAsGiven(column string) bool {
	place := t.Place(column)
	return place >= 0 && !t.MayReplace(column) && !slices.ContainsFunc(t.tables, func(u *unit) bool {
		dataType := slices.Concat(u.Columns, u.Layout.Columns)[(2*place+1)*shortHashSize:]
		return !slices.ContainsFunc(exactColumnTypes, func(hash []byte) bool { return bytes.HasPrefix(dataType, hash) })
	})
}

// bodyOf returns a function's source, if that is text.
func (c *catalog) bodyOf(function nodeID) code {
	if u := c.unit(function); u != nil && u.node(function) != nil {
		for _, id := range u.node(function).Uses {
			if body := c.unit(id); id.kind() == ofBody && body != nil {
				return body.node(id).code
			}
		}
	}
	return code{}
}

// CodeMayChange reports whether a function that q may run could update or delete rows of the table, by whatever way.
func (t *Target) CodeMayChange(q *Query) (changes bool) {
	w := walker{analysis: newAnalysis(t.catalog)}
	for _, name := range q.Names() {
		w.useAll(t.catalog.named(name).functions)
	}
	w.follow(w.Uses, func(_ *node, f *facts) {
		changes = changes || f.Flags&(unseen|Schema) != 0 || slices.ContainsFunc(f.Uses, func(id nodeID) bool {
			return slices.Contains([]action{actUpdate, actDelete, actTruncate}, id.slot()) && slices.Contains(t.tables, t.catalog.unit(id))
		})
	})
	return changes || q.ComputesNames()
}
