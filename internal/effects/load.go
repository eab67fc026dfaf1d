package effects

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// firstUserOID is the lowest OID of an object that initdb did not make.
const firstUserOID = 16384

// safeSettings keep users' objects out of a superuser's queries, and have names
// sent as they are stored, whatever the database's encoding.
const safeSettings = `set local search_path = pg_catalog, pg_temp; set local jit = off; set local client_encoding = sql_ascii;`

// lastingSchemas leaves out the temporary ones.
const lastingSchemas = `(select oid from pg_namespace where nspname !~ '^pg_(toast_)?temp_')`

// A step adds the rows of one query to the graph. Every query has an order, so
// that one catalog always gives one snapshot. None locks a user's table.
type step struct {
	query string
	row   func(*loader, row)
}

var steps = []step{
	{`select current_setting('server_version_num')::int / 10000, getdatabaseencoding() = 'UTF8',
		(select string_agg(typname, ' ' order by oid) from pg_type where oid < 16384 and typrelid = 0 and typname !~ '^_')`,
		(*loader).server},
	{`select oid, proname, provolatile = 'v', case when prolang = 12 then prosrc end from pg_proc where oid < 16384 order by oid`,
		(*loader).builtin},
	{`select c.oid, n.nspname, relname, relkind, relpersistence = 'u', reltype from pg_class c join pg_namespace n on n.oid = relnamespace
		where relpersistence <> 't' and relkind in ('r', 'p', 'v', 'm', 'f', 'S', 'c') and (c.oid >= 16384 or relnamespace = 11) order by c.oid`,
		(*loader).relation},
	{`select oid, typname, typbasetype, typelem, typdefaultbin from pg_type t
		where oid >= 16384 and typnamespace in ` + lastingSchemas + ` order by oid`,
		(*loader).dataType},
	{`select p.oid, proname, lanname, provolatile = 'v', pronargs > 0 and pronargs - pronargdefaults <= 1, prokind = 'a',
		(select typtype in ('c', 'd', 'p') or typelem <> 0 and provariadic <> 0 from pg_type t where t.oid = proargtypes[0])
		from pg_proc p join pg_language l on l.oid = prolang where p.oid >= 16384 and pronamespace in ` + lastingSchemas + ` order by p.oid`,
		(*loader).declareFunction},
	{`select oid, prosrc, probin, prosqlbody, proargdefaults, array_to_string(proconfig, chr(1)),
		concat(prorettype, ' ', array_to_string(coalesce(proallargtypes, proargtypes::oid[]), ' ')),
		case when pronargs > 0 and coalesce(proargmodes[:pronargs] <@ '{i}', true)
			then array_to_string(coalesce(proargnames[:pronargs], array_fill(''::text, array[pronargs])), chr(1)) end
		from pg_proc where oid >= 16384 order by oid`,
		(*loader).defineFunction},
	{`select aggfnoid::oid, aggtransfn::oid, aggfinalfn::oid, aggcombinefn::oid, aggserialfn::oid, aggdeserialfn::oid,
		aggmtransfn::oid, aggminvtransfn::oid, aggmfinalfn::oid from pg_aggregate where aggfnoid::oid >= 16384 order by 1`,
		(*loader).aggregate},
	{`select oprname, oprcode::oid, oprleft, oprright from pg_operator where oid >= 16384 and oprnamespace in ` + lastingSchemas + ` order by oid`,
		(*loader).operator},
	{`select castfunc, castsource, casttarget, castcontext = 'e' and casttarget <> 114, typname from pg_cast c
		join pg_type t on t.oid = casttarget where c.oid >= 16384 order by c.oid`,
		(*loader).cast},
	{`select amproc::oid, amproclefttype, amprocrighttype from pg_amproc where oid >= 16384 order by oid`,
		(*loader).indexSupport},
	{`select rngtypid, rngsubtype, rngmultitypid from pg_range where rngtypid >= 16384 order by 1`,
		func(l *loader, r row) {
			l.link(l.typeNode(r.oid(0)), l.typeNode(r.oid(1)))
			l.link(l.typeNode(r.oid(2)), l.typeNode(r.oid(0)))
		}},
	{`select attrelid, attname, atttypid, attgenerated, adbin,
		case when attidentity <> '' then (select min(objid) from pg_depend where refclassid = 1259 and refobjid = attrelid
			and refobjsubid = attnum and classid = 1259 and deptype = 'i') end
		from pg_attribute left join pg_attrdef on adrelid = attrelid and adnum = attnum
		where ` + notableColumn + ` order by attrelid, attnum`,
		(*loader).column},
	{`select conrelid, contypid, conbin from pg_constraint where oid >= 16384 and conbin is not null order by oid`,
		(*loader).check},
	{`select indrelid, concat(indexprs, ' ', indpred) from pg_index where indrelid >= 16384 and (indexprs is not null or indpred is not null)
		union all select partrelid, partexprs::text from pg_partitioned_table where partexprs is not null order by 1, 2`,
		func(l *loader, r row) { l.addTree(l.action(r.oid(0), actCheck), r[1]) }},
	{`select conrelid, confrelid, confupdtype, confdeltype from pg_constraint where contype = 'f' order by oid`,
		(*loader).foreignKey},
	{`select inhparent, inhrelid, relispartition from pg_inherits join pg_class c on c.oid = inhrelid order by 1, 2`,
		(*loader).child},
	{`select tgrelid, tgtype, tgfoid, tgqual from pg_trigger where tgenabled <> 'D' and (not tgisinternal or tgfoid >= 16384) order by oid`,
		(*loader).trigger},
	{`select tgrelid, tgtype from pg_trigger where tgenabled <> 'D' and tgdeferrable order by oid`,
		(*loader).deferrable},
	{`select ev_class, ev_type, concat(ev_action, ' ', ev_qual) from pg_rewrite where oid >= 16384 and ev_enabled <> 'D' order by oid`,
		(*loader).rule},
	{`select polrelid, polcmd, concat(polqual, ' ', polwithcheck) from pg_policy p join pg_class c on c.oid = polrelid
		where relrowsecurity order by p.oid`,
		(*loader).policy},
	{`select evtfoid from pg_event_trigger where evtenabled <> 'D' and evtevent <> 'login' order by oid`,
		func(l *loader, r row) { l.useFunction(l.DDL, r.oid(0)) }},
	{`select distinct lower(split_part(name, '.', 1)) from pg_settings where name like '%.%' order by 1`,
		func(l *loader, r row) { l.ModulePrefixes = append(l.ModulePrefixes, r.text(0)) }},
	{`select current_setting('shared_preload_libraries'), ` + sessionLibraries, (*loader).preloaded},
}

// notableColumn selects from pg_attribute the columns that can have effects.
const notableColumn = `(atthasdef or attidentity <> '' or atttypid >= 16384) and attrelid >= 16384 and not attisdropped`

// sessionLibraries lists, between commas, what any session may load as it starts.
const sessionLibraries = `concat_ws(',', current_setting('session_preload_libraries'), current_setting('local_preload_libraries'),
	(select string_agg(split_part(s, '=', 2), ',' order by s) from pg_db_role_setting, unnest(setconfig) s where s like '%\_preload\_libraries=%'))`

var loadQuery = func() string {
	var query strings.Builder
	for _, s := range steps {
		query.WriteString(s.query + ";\n")
	}
	return query.String()
}()

// loadPrelude opens an implicit transaction, which ends with the query whatever happens.
const loadPrelude = `set transaction isolation level repeatable read;` + safeSettings

// LoadCatalog reads a snapshot of the catalog of conn's database, for
// NewAnalyzer. conn must be an idle superuser's connection, and stays as it was.
// An unchanged catalog gives the same bytes. Take the Fingerprint first, so that
// a change between the two calls shows as a new fingerprint.
func LoadCatalog(ctx context.Context, conn *pgconn.PgConn) ([]byte, error) {
	l := newLoader()
	results := conn.Exec(ctx, loadPrelude+loadQuery)
	for next := 0; results.NextResult(); {
		result := results.ResultReader()
		if len(result.FieldDescriptions()) > 0 && next < len(steps) {
			for result.NextRow() {
				steps[next].row(l, result.Values())
			}
			next++
		}
		_, _ = result.Close() // results.Close reports it too
	}
	if err := results.Close(); err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	return l.finish().encode(), nil
}

// row is valid only until the next one is read.
type row [][]byte

func (r row) text(i int) string { return string(r[i]) }
func (r row) oid(i int) uint32  { return parseOID(r[i]) }
func (r row) flag(i int) bool   { return string(r[i]) == "t" }

func (l *loader) server(r row) {
	l.Server, l.UTF8 = int(r.oid(0)), r.flag(1)
	l.builtinNames = strings.Fields(r.text(2))
}

func (l *loader) builtin(r row) {
	f := function{name: r.text(1), volatile: r.flag(2)}
	l.functions[r.oid(0)] = f
	if f.volatile {
		l.volatileNames = append(l.volatileNames, f.name)
	} else {
		l.builtinNames = append(l.builtinNames, f.name)
	}
	if l.bySymbol[r.text(3)] == 0 {
		l.bySymbol[r.text(3)] = r.oid(0)
	}
}

func (l *loader) relation(r row) {
	oid, kind := r.oid(0), r[3][0]
	rel := relation{Schema: r.text(1), Name: r.text(2)}
	for a := range rel.Actions {
		rel.Actions[a] = l.newNode()
	}
	l.tables[oid] = table{index: len(l.Relations), kind: kind, rowType: r.oid(5)}
	l.Relations = append(l.Relations, rel)
	read, check := rel.Actions[actRead], rel.Actions[actCheck]
	for _, a := range []action{actInsert, actUpdate, actDelete} {
		l.link(rel.Actions[a], read)
	}
	l.link(rel.Actions[actInsert], check)
	l.link(rel.Actions[actUpdate], check)
	switch {
	case oid < firstUserOID:
		l.systemRelation(rel, kind)
	case kind == 'f':
		l.flag(read, outside|ReadsAnySetting)
		l.flag(rel.Actions[actTruncate], outside)
	case kind == 'S':
		l.flag(read, PrimaryOnly)
		l.Nodes[rel.Actions[actAdvance]] = facts{Flags: advances, Sequences: []uint32{oid}}
		l.UnloggedSequence = l.UnloggedSequence || r.flag(4)
	}
	if r.flag(4) {
		for _, a := range []action{actRead, actTruncate, actCheck, actAdvance} {
			if a != actAdvance || kind == 'S' {
				l.flag(rel.Actions[a], Unlogged|PrimaryOnly)
			}
		}
	}
}

func (l *loader) systemRelation(rel relation, kind byte) {
	if kind == 'v' && !replicatedViews[rel.Name] {
		l.flag(rel.Actions[actRead], PrimaryOnly|TransactionTime)
	}
	if rel.Name == "pg_settings" {
		l.flag(rel.Actions[actRead], SeesTimeout)
		l.flag(rel.Actions[actUpdate], Opaque) // a rule turns it into set_config
	}
	if kind != 'v' {
		for _, a := range []action{actInsert, actUpdate, actDelete} {
			l.flag(rel.Actions[a], Schema)
		}
	}
}

func (l *loader) dataType(r row) {
	node := l.newNode()
	l.types[r.oid(0)] = node
	l.Types = append(l.Types, object{Name: r.text(1), Node: node})
	if r.oid(2) != 0 || r.oid(3) != 0 {
		l.typeParts = append(l.typeParts, [2]uint32{r.oid(0), r.oid(2) + r.oid(3)})
	}
	if r[4] != nil {
		l.domainDefaults[r.oid(0)] = slices.Clone(r[4])
	}
}

func (l *loader) column(r row) {
	oid, dataType := r.oid(0), r.oid(2)
	t, ok := l.tables[oid]
	if !ok {
		return
	}
	l.link(l.action(oid, actRead), l.typeNode(dataType))
	l.link(l.typeNode(t.rowType), l.typeNode(dataType))
	switch r.text(3) {
	case "v":
		l.addTree(l.action(oid, actRead), r[4])
	case "s":
		l.addTree(l.action(oid, actCheck), r[4])
	default:
		tree := r[4]
		if tree == nil {
			tree = l.domainDefaults[dataType]
		}
		if tree != nil || r[5] != nil {
			node := l.addDefault(oid, r.text(1))
			l.addTree(node, tree)
			l.link(node, l.action(r.oid(5), actAdvance))
		}
	}
}

func (l *loader) check(r row) {
	l.addTree(l.action(r.oid(0), actCheck), r[2])
	l.addTree(l.typeNode(r.oid(1)), r[2])
}

func (l *loader) foreignKey(r row) {
	child, parent := r.oid(0), r.oid(1)
	l.link(l.action(parent, actTruncate), l.action(child, actTruncate))
	for i, a := range []action{actUpdate, actDelete} {
		from := l.action(parent, a)
		switch r.text(2 + i) {
		case "c":
			l.link(from, l.action(child, a))
		case "d":
			l.link(from, l.action(child, actDefaults))
			fallthrough
		case "n":
			l.link(from, l.action(child, actUpdate))
		}
	}
}

func (l *loader) child(r row) {
	parent, child := r.oid(0), r.oid(1)
	for _, a := range []action{actRead, actUpdate, actDelete, actTruncate, actCheck} {
		l.link(l.action(parent, a), l.action(child, a))
	}
	if _, ok := l.tables[child]; ok && r.flag(2) {
		// An update can move a row, and a partition shares its parent's identity columns.
		l.link(l.action(parent, actInsert), l.action(child, actInsert))
		l.link(l.action(parent, actUpdate), l.action(child, actInsert))
		l.link(l.action(parent, actUpdate), l.action(child, actDelete))
		l.link(l.addDefault(child, ""), l.action(parent, actDefaults))
		l.link(l.action(child, actCheck), l.action(parent, actCheck))
	}
}

// triggerEvents are the bits of pg_trigger.tgtype.
var triggerEvents = [actionCount]uint32{actInsert: 4, actDelete: 8, actUpdate: 16, actTruncate: 32}

// deferrable takes a trigger that may wait for the commit. Deferrable foreign keys and unique constraints have them.
func (l *loader) deferrable(r row) {
	for a, bit := range triggerEvents {
		if r.oid(1)&bit != 0 {
			l.flag(l.action(r.oid(0), action(a)), Deferred)
		}
	}
}

func (l *loader) trigger(r row) {
	for a, bit := range triggerEvents {
		if r.oid(1)&bit != 0 {
			node := l.action(r.oid(0), action(a))
			l.useFunction(node, r.oid(2))
			l.addTree(node, r[3])
		}
	}
}

func (l *loader) rule(r row) {
	oid := r.oid(0)
	if actions := commandActions[int(r.oid(1))]; actions != nil {
		l.addTree(l.action(oid, actions[0]), r[2])
		return
	}
	if l.tables[oid].kind == 'm' {
		l.addTree(l.action(oid, actRefresh), r[2])
		return
	}
	// A write to a view may go to any relation that it reads.
	for _, base := range l.addTree(l.action(oid, actRead), r[2]) {
		for _, a := range []action{actInsert, actUpdate, actDelete, actDefaults} {
			if base != oid && base >= firstUserOID {
				l.link(l.action(oid, a), l.action(base, a))
			}
		}
	}
	l.link(l.action(oid, actInsert), l.action(oid, actDefaults))
}

var policyActions = map[string]action{"*": actRead, "r": actRead, "a": actInsert, "w": actUpdate, "d": actDelete}

func (l *loader) policy(r row) {
	l.addTree(l.action(r.oid(0), policyActions[r.text(1)]), r[2])
}

// preloaded runs last. What the server has loaded shows in pg_settings, so only
// an unknown library that sessions load for themselves can own unknown names.
func (l *loader) preloaded(r row) {
	for file := range strings.SplitSeq(r.text(1), ",") {
		if name := libraryName(file); strings.Trim(file, `"' `) != "" {
			l.libraries = append(l.libraries, name)
		}
	}
	var loaded []string
	for file := range strings.SplitSeq(r.text(0), ",") {
		loaded = append(loaded, libraryName(file))
	}
	for _, name := range l.libraries {
		_, known := libraryFlags[name]
		l.UnknownModule = l.UnknownModule || !known && !slices.Contains(loaded, name)
		l.ModulePrefixes = append(append(l.ModulePrefixes, name), librarySettings[name]...)
	}
}
