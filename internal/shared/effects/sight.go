package effects

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/sqltext"

	"github.com/zeebo/xxh3"
)

// A name stands for its objects in every schema, and any expression for every comparison. By that alone, one role could have the
// statements of all the others pin their sessions. So a text that seems to do harm is analysed again, without what its session cannot find.

// sight is the schemas in which one analysis finds objects. It widens as that meets reasons.
type sight struct {
	words      map[string]bool // of all the search paths and roles that may apply, in lower case
	qualifiers map[string]bool // the schemas ahead of a name; a hole stands for all
	met        map[nodeID]bool // the databaseImplied nodes of the types that it has values of
	blind      bool            // any schema may be on the path
	fetches    bool            // code may take values of any type from a cursor
	asOwner    bool            // see runsAsOwner
	asOwnRole  bool            // see runsAsOwnRole
	otherRole  bool            // see OtherRole

	roles map[uint32]bool     // see mayBecome
	users map[string][]uint32 // of each schema

	// These are of the present pass.
	hidden map[string]bool
	unused []part
	denied bool // see RestsOnRights
	code   map[*node]*analysedCode
}

// OwnTemporary is a word among those that Along takes, for a session that may have temporary objects.
const OwnTemporary = "pg_temp_"

// OtherRole is such a word for a session that may act as another role than its login's. $user follows that one to any new name.
const OtherRole = "pg_other_role"

// HasUser reports whether a search path may have $user.
func HasUser(path string) bool { return strings.Contains(strings.ToLower(path), "$user") }

// Along returns an analyzer for a session whose search path leads only to schemas that are spelt among these words, which
// include the names of its roles. With none, it may lead anywhere. The result differs from a only for a Query that is Crowded.
func (a *Analyzer) Along(words string) *Analyzer {
	return &Analyzer{a.catalog, a.memory, words}
}

// IsFor reports whether q is as good as any answer of Along(words).
func (q *Query) IsFor(words string) bool { return q.along == words }

// Narrowed reports whether q holds only for the words that it IsFor.
func (q *Query) Narrowed() bool { return q.along != "" }

// sortedAs reports whether two answers for a text agree on what this file notes in them.
func (q *Query) sortedAs(other *Query) bool {
	return q.Crowded == other.Crowded && q.intruded == other.intruded && q.denied == other.denied
}

// harm returns those effects of a statement that its session should not owe to another's objects.
func (st *Statement) harm() (flags Flags) {
	if flags = st.Flags & (Opaque | Outside | Unlogged); st.RunsCode {
		flags |= st.Flags & (Exposes | Schema | SetsSequence | SessionLock)
	}
	if st.Splices {
		flags |= Outside
	}
	return flags
}

// intruded reports whether code may run that q's text does not call for: a comparison of built-in types, or a namesake of a built-in function or type.
func (c *catalog) intruded(q *Query) bool {
	return slices.ContainsFunc(c.partsOf(c.Always), func(p part) bool { return p.Schema != "" }) ||
		slices.ContainsFunc(q.Statements, func(st Statement) bool { return st.RunsCode }) && slices.ContainsFunc(q.basis.Load().names, func(name string) bool {
			_, builtin := c.builtins[name]
			return builtin && len(c.named(name).functions)+len(c.named(name).types) > 0
		})
}

// noteCrowding ends the analysis of a text for any session.
func (c *catalog) noteCrowding(q *Query) {
	if c.TellsParts && q.UsesCatalog() && !slices.ContainsFunc(q.Statements, func(st Statement) bool { return st.Flags&Unparsed != 0 }) {
		q.intruded = c.intruded(q)
		q.Crowded = q.intruded || slices.ContainsFunc(q.Statements, func(st Statement) bool { return st.harm() != 0 })
	}
}

// narrow returns what a text does along the analyzer's words, or nil if it is hurried and that takes time.
func (a *Analyzer) narrow(broad *Query, text []byte, d sqltext.Dialect, hurried bool, seeker Seeker) *Query {
	if a.along == "" || broad == nil || !broad.Crowded {
		return broad
	}
	key, cacheable := []byte(nil), len(text) <= maxLookupText
	var q *Query
	if cacheable {
		key, cacheable = appendKey(append(binary.AppendUvarint([]byte{markAlong}, uint64(len(a.along))), a.along...), &sqltext.Scanner{Text: text, Dialect: d})
	}
	if cacheable {
		q = a.cache.find(key, text, d)
	}
	if q == nil || !a.knows(q, text, seeker) {
		var ordinals []int
		if q, ordinals = a.inSight(broad, sqltext.Scanner{Text: text, Dialect: d}, hurried); q == nil {
			return nil
		}
		if cacheable {
			q = a.cache.store(key, text, d, ordinals, q)
		}
	}
	sameHarm := func(a, b Statement) bool { return a.harm() == b.harm() }
	if len(q.Statements) != len(broad.Statements) || !broad.intruded && slices.EqualFunc(q.Statements, broad.Statements, sameHarm) {
		return broad
	}
	return q
}

// inSight makes passes until one has left out nothing that it came to see. The Query has no statements if nothing can be left out.
func (a *Analyzer) inSight(broad *Query, s sqltext.Scanner, hurried bool) (_ *Query, ordinals []int) {
	const mostPasses = 8
	if hurried && len(s.Text) > maxQuickParse {
		return nil, nil
	}
	c, v := *a.catalog, &sight{words: map[string]bool{}, qualifiers: map[string]bool{}, met: map[nodeID]bool{}, roles: map[uint32]bool{}}
	c.sight = v
	login := loginOf(a.along)
	if c.mayBecome(login); login != 0 {
		c.spellSchemaOf(login) // the session's words may have its former name
	}
	v.spell(a.along)
	v.otherRole = v.words[OtherRole] // the session has judged its own paths
	v.read(s)
	var reads []int
	for pass := 1; ; pass++ {
		v.hidden, v.unused, v.denied, v.code = map[string]bool{}, nil, false, map[*node]*analysedCode{}
		shared, q := newAnalysis(&c), &Query{Shape: broad.Shape, ShapeID: broad.ShapeID, along: a.along}
		if shared.hurried = hurried; hurried {
			q.Statements = a.parseQuickly(shared, s, &reads)
		} else {
			q.Statements = shared.statements(s, &reads)
		}
		if shared.gaveUp {
			return nil, nil
		}
		v.follow(q.Statements, s, &reads)
		c.followCode(q.Statements)
		switch {
		case pass == mostPasses, len(v.hidden)+len(v.unused) == 0:
			q.Statements = nil
		case c.hidTooMuch():
			continue
		}
		shared.names, q.denied = append(shared.names, rights), v.denied
		q.basis.Store(shared.basis())
		return q, ordinalsOf(reads, s)
	}
}

func (c *catalog) hidTooMuch() bool {
	for schema := range c.sight.hidden {
		if c.mayName(schema) {
			return true
		}
	}
	return slices.ContainsFunc(c.sight.unused, c.mayRun)
}

func isWordless(r rune) bool {
	return r != '_' && (r < '0' || r > '9') && (r|0x20 < 'a' || r|0x20 > 'z')
}

func (v *sight) spell(text string) {
	v.blind = v.blind || strings.Contains(text, sqltext.Hole) || v.otherRole && HasUser(text)
	for word := range strings.FieldsFuncSeq(text, isWordless) {
		v.words[LowerASCII(word)] = true
	}
}

// Spelling returns the names and constants of a text as words for Along.
func Spelling(text []byte, lexing Lexing) string {
	return spelling(sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}, new([]int))
}

func spelling(s sqltext.Scanner, reads *[]int) string {
	var words []string
	for t := s.Code(); t.Kind != sqltext.End && t.Kind != sqltext.Bad; t = s.Code() {
		if t.IsName() {
			words = append(words, s.Name(t))
		} else if t.Kind == sqltext.String {
			words, *reads = append(words, s.Value(t)), append(*reads, t.Start)
		}
	}
	return strings.Join(words, " ")
}

// spells takes a name that may be spelt in other ways, or be cut short, for one that is.
func (v *sight) spells(schema string) bool {
	if strings.HasPrefix(schema, OwnTemporary) {
		return v.words[OwnTemporary]
	}
	return v.blind || schema == "pg_catalog" || !IsASCII(schema) || len(schema) >= sqltext.MaxNameLength || !slices.ContainsFunc(strings.FieldsFunc(schema, isWordless), func(word string) bool {
		return !v.words[LowerASCII(word)] && strings.Trim(word, "0123456789") != "" // the cache keeps no number
	})
}

func (c *catalog) mayName(schema string) bool {
	v := c.sight
	return v.qualifiers[schema] || (v.qualifiers[sqltext.Hole] || v.spells(schema)) && c.mayUse(schema)
}

func (c *catalog) mayRun(p part) bool {
	v := c.sight
	unmet := v.fetches || v.words[OwnTemporary] // the catalog lacks the columns of cursors, and of tables that are temporary or new
	return v.met[p.Type] || p.Type != 0 && unmet || v.spells(p.Schema) && c.mayUse(p.Schema)
}

// qualify notes a name that stands ahead of another.
func (v *sight) qualify(schema string) {
	if v != nil && strings.Contains(schema, sqltext.Hole) {
		v.qualifiers[sqltext.Hole] = true
	} else if v != nil {
		v.qualifiers[schema] = true
	}
}

// read takes a text that is about to be analysed.
func (v *sight) read(s sqltext.Scanner) {
	if v == nil {
		return
	}
	var before, dot sqltext.Token
	for t := s.Code(); t.Kind != sqltext.End && t.Kind != sqltext.Bad; before, dot, t = dot, t, s.Code() {
		if !before.IsName() || !s.Is(dot, ".") {
			continue
		}
		if v.qualify(s.Name(before)); t.Kind == sqltext.Operator {
			v.spell(s.Name(before))
		}
	}
}

// Steers reports whether a setting of this name decides which schemas are searched.
func Steers(name string) bool { return slices.Contains(steering, name) }

var steering = []string{"search_path", "role", "session_authorization"}

func maySteer(prefix string) bool {
	return slices.ContainsFunc(steering, func(name string) bool { return strings.HasPrefix(name, prefix) })
}

// Steering says whether a statement may change such a setting, and if so whether only to its default or to what its text or parameters spell.
// DDL counts too, since it can bring an object onto the path before any catalog shows that.
func (st *Statement) Steering() (steers, spelt bool) {
	if st.Flags&Schema != 0 && !st.Inert {
		return true, false
	}
	return st.SteersByText()
}

// SteersByText is Steering for a Footprint. DDL that is understood brings objects only from the schemas that it spells.
func (st *Statement) SteersByText() (steers, spelt bool) {
	defines := st.Flags&Schema != 0 && !st.Inert
	if slices.ContainsFunc(st.Makes, maySteer) || st.Flags&Opaque != 0 || defines && (st.Untold() || st.Changes.All) {
		return true, false
	}
	steers, spelt = st.Flags&ResetsAll != 0 || defines, true
	for _, set := range st.Sets {
		if Steers(set.Name) || set.Param != 0 && maySteer(set.Prefix) {
			steers, spelt = true, spelt && st.SetsSure && !set.MayBeNull
		}
	}
	return steers, spelt
}

func (st *Statement) steersByParameter() bool {
	return slices.ContainsFunc(st.Sets, func(set Setting) bool { return set.ValueParam != 0 && (set.Param != 0 || Steers(set.Name)) })
}

// follow takes in where the statements of a text may steer their own code, or each other.
func (v *sight) follow(statements []Statement, s sqltext.Scanner, reads *[]int) {
	spelt := false
	for i := range statements {
		st, last := &statements[i], i == len(statements)-1
		steers, plainly := st.Steering()
		switch {
		case !last && (st.Kind == Execute || st.Splices), steers && (!last || st.RunsCode) && (!plainly || st.steersByParameter()):
			v.blind = true
		case steers && st.RunsCode, !last && (steers || st.Validates): // a function that it makes may have a SET clause
			spelt = true
		}
	}
	if spelt {
		v.spell(spelling(s, reads))
	}
}

// runsAsOwner notes that a table's owner, who is not known, may take the session's place.
func (v *sight) runsAsOwner() {
	if v != nil {
		v.asOwner = true
	}
}

// runsAsOwnRole is runsAsOwner for a command that only that owner's members may give.
func (v *sight) runsAsOwnRole() {
	if v != nil {
		v.asOwnRole = true
	}
}

// followCode takes in what the code of a text's statements may find, beyond what their session does.
func (c *catalog) followCode(statements []Statement) {
	v := c.sight
	for i := range statements {
		st := &statements[i]
		if v.fetches = v.fetches || st.RunsCode && st.Fetches; st.RunsCode && v.asOwner {
			c.mayBecome(0)
		}
		if st.RunsCode && (v.asOwner || v.asOwnRole) {
			v.spell(strings.Join(c.RoleSchemas, " "))
		}
	}
}

// enter takes a node that a statement sets off. A foreign key's action and a refresh run as the table's owner, whom $user then stands for.
func (c *catalog) enter(n *node) {
	v, u := c.sight, c.unit(n.ID)
	if v == nil || u == nil {
		return
	}
	if slot := n.ID.slot(); n.ID.kind() == ofRelation && (slot == actUpdate || slot == actDelete || slot == actRefresh) {
		c.mayBecome(0)
		if _, ofRole := slices.BinarySearch(c.RoleSchemas, u.Schema); ofRole {
			v.spell(u.Schema)
		}
		if n.runsAsOwner() {
			v.runsAsOwner()
		}
	}
	if n.ID.kind() != ofFunction || u.node(u.ID) == nil {
		return
	}
	for _, s := range u.node(u.ID).Switches {
		if s.Name == "search_path" {
			v.spell(s.Value)
		}
		if s.Name == "role" {
			c.mayBecome(u.typing().Owner)
			c.spellSchemaOf(u.typing().Owner)
		}
	}
}

// runsAsOwner reports whether a node is a refresh, or may set off a foreign key's action.
func (n *node) runsAsOwner() bool {
	modifies := func(id nodeID) bool {
		return id.kind() == ofRelation && (id.slot() == actUpdate || id.slot() == actDelete)
	}
	return n.ID.kind() == ofRelation && n.ID.slot() == actRefresh ||
		modifies(n.ID) && slices.ContainsFunc(n.Uses, func(id nodeID) bool { return id == cascadesWithin || modifies(id) })
}

// spellSchemaOf takes in the schema that $user stands for under a role, by the name that the role has in this catalog.
func (c *catalog) spellSchemaOf(role uint32) {
	bound, known := c.binding(role)
	for _, schema := range c.RoleSchemas {
		if !known || bound.Name == uint32(xxh3.HashString(schema)) {
			c.sight.spell(schema)
		}
	}
}

func (u *unit) noteSchema(oid uint32) {
	t := u.typing()
	t.Schema = oid
	u.Typing = &t
}

func (c *catalog) binding(oid uint32) (_ binding, known bool) {
	if u := c.unit(bindingsUnit); u != nil {
		if i, found := slices.BinarySearchFunc(u.Bindings, oid, func(b binding, oid uint32) int { return cmp.Compare(b.OID, oid) }); found {
			return u.Bindings[i], true
		}
	}
	return binding{}, false
}

// seen returns those of a name's objects that are in sight.
func (c *catalog) seen(n *named) *named {
	v := c.sight
	if v == nil {
		return n
	}
	hides := func(schema string) bool {
		if c.mayName(schema) {
			return false
		}
		v.hidden[schema] = true
		return true
	}
	return &named{
		relations: slices.DeleteFunc(slices.Clone(n.relations), func(r *relation) bool { return hides(r.Schema) }),
		types:     slices.DeleteFunc(slices.Clone(n.types), func(t object) bool { return hides(c.schemaOf(t.Node)) }),
		functions: slices.DeleteFunc(slices.Clone(n.functions), func(f object) bool {
			home, _ := c.binding(c.unit(f.Node).typing().Schema)
			return hides(home.Schema)
		}),
	}
}

// analysed returns where the analysis of a node's code is kept.
func (c *catalog) analysed(n *node) *analysedCode {
	if c.sight == nil && c.apart != nil {
		own, _ := c.apart.code.LoadOrStore(n, &analysedCode{})
		return own.(*analysedCode)
	}
	if c.sight == nil {
		return &n.analysed
	}
	if c.sight.code[n] == nil {
		c.sight.code[n] = &analysedCode{}
	}
	return c.sight.code[n]
}

// stampSchemas outdates the narrowed analyses if the names of schemas, or the rights to them, may differ.
func (r *revision) stampSchemas() {
	if r.old.unit(bindingsUnit) != r.unit(bindingsUnit) {
		r.stamp(rights, nil)
	}
}

// pathsQuery lists the search paths of the configuration files, by the hash that an agent gives of the server's.
const pathsQuery = `select distinct hashtextextended(setting, 0), setting from pg_file_settings where lower(name) = 'search_path' order by 1`

func (l *loader) path(r row) {
	if l.Paths == nil {
		l.Paths = map[string]string{}
	}
	l.Paths[r.text(0)] = r.text(1)
}

// ServerPath returns the value of search_path that has this hash, if the configuration files have it.
func (a *Analyzer) ServerPath(hash int64) (path string, known bool) {
	path, known = a.catalog.Paths[strconv.FormatInt(hash, 10)]
	return path, known
}
