package effects

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/zeebo/xxh3"

	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/sqltext"
)

// firstUserOID is the lowest OID of an object that initdb did not make.
const firstUserOID = 16384

// safeSettings keep users' objects out of a superuser's queries, and have names
// sent as they are stored, whatever the database's encoding.
const safeSettings = `set local search_path = pg_catalog, pg_temp; set local jit = off; set local client_encoding = sql_ascii;
	set local max_parallel_workers_per_gather = 0;`

// lasting is a condition on a column of schemas that leaves out the temporary ones.
func lasting(column string) string {
	return "not pg_is_other_temp_schema(" + column + ") and " + column + " <> pg_my_temp_schema()"
}

// A step adds the rows of one query to the graph. Every query has an order, so
// that one catalog always gives one snapshot. None locks a user's table.
// Where a query says WANTED, an index leads to the objects that are being loaded.
type step struct {
	of    kind
	query string
	row   func(*loader, row)
}

// These stand for kinds in steps.
const (
	ofAny     = ofDatabase + 1 + iota // it is always needed
	ofBuiltin                         // only once
	ofWhole                           // only with the whole catalog
)

const (
	relationQuery = `select c.oid, n.nspname, relname, relkind, relpersistence = 'u', reltype from pg_class c join pg_namespace n on n.oid = relnamespace
		where ` + notableRelation
	notableRelation = `relpersistence <> 't' and relkind not in ('i', 'I', 't')`
	// notableColumn selects from pg_attribute the columns that can have effects.
	notableColumn = `(atthasdef or attidentity <> '' or atttypid >= 16384 or atttypid in (` + lookupTypes + `)) and not attisdropped`
	notableChild  = `pg_inherits join pg_class c on c.oid = inhrelid and ` + notableRelation
	childQuery    = `select inhparent, inhrelid, relispartition from ` + notableChild
)

var steps = []step{
	{ofBuiltin, `select oid, proname, provolatile = 'v', case when prolang = 12 then prosrc end,
		provolatile = 's' and 'internal'::regtype <> all(proargtypes) from pg_proc where oid < 16384 order by oid`,
		(*loader).builtin},
	{ofBuiltin, `select typname from pg_type where oid < 16384 and typrelid = 0 and typname !~ '^_'`,
		func(l *loader, r row) { l.names = append(l.names, r.text(0)) }},
	{ofAny, `select current_setting('server_version_num')::int / 10000, getdatabaseencoding() = 'UTF8', has_schema_privilege('public', to_regnamespace('public'), 'usage')`,
		func(l *loader, r row) {
			l.Server, l.UTF8, l.OpenPublic, l.TellsTraits = int(r.oid(0)), r.flag(1), r.flag(2), true
			l.TellsVetoes, l.TellsParts = true, true
		}},
	{ofAny, `select oid, proname from pg_proc where oid::bigint >= 16384
		and proname = any('{` + strings.Join(slices.AppendSeq([]string{setsThreshold}, maps.Keys(argumentsMatter)), ",") + `}')`,
		func(l *loader, r row) { l.telling[r.oid(0)] = r.text(1) }},

	{ofWhole, relationQuery + ` and c.oid < 16384 and relnamespace = 11`, (*loader).relation},
	{ofRelation, relationQuery + ` and c.oid WANTED`, (*loader).relation},
	{ofRelation, layoutQuery, (*loader).layout},
	{ofRelation, uniqueQuery, (*loader).unique},
	{ofRelation, uuidFunctionsQuery, func(l *loader, r row) { l.uuidFunctions = append(l.uuidFunctions, r.oid(0)) }},
	{ofRelation, `select attrelid, attname, atttypid, attgenerated, adbin,
		case when attidentity <> '' then (select min(objid) from pg_depend where refclassid = 1259 and refobjid = attrelid
			and refobjsubid = attnum and classid = 1259 and deptype = 'i') end, attnum
		from pg_attribute left join pg_attrdef on adrelid = attrelid and adnum = attnum
		where ` + notableColumn + ` and attrelid WANTED order by attrelid, attnum`,
		(*loader).column},
	{ofRelation, `select attrelid, string_agg(concat(atttypid, ',', atttypmod, ',', attcollation, ' ', attname), chr(1) order by attnum)
		from pg_attribute where attnum > 0 and not attisdropped and attrelid WANTED group by attrelid`,
		(*loader).columns},
	{ofRelation, storageQuery, (*loader).storage},
	{ofRelation, `select conrelid, conbin from pg_constraint where conrelid WANTED and conbin is not null order by conrelid, oid`,
		(*loader).check},
	{ofRelation, `select indrelid, concat(indexprs, ' ', indpred) from pg_index where indrelid WANTED and (indexprs is not null or indpred is not null)
		union all select partrelid, partexprs::text from pg_partitioned_table where partrelid WANTED and partexprs is not null order by 1, 2`,
		(*loader).index},
	{ofRelation, indexCodeQuery, (*loader).indexCode},
	{ofRelation, statisticsQuery, (*loader).upkeep},
	{ofRelation, `select indrelid, attname from pg_index join pg_class c on c.oid = indrelid
		join pg_attribute on attrelid = indrelid and attnum = any(indkey[:indnkeyatts - 1])
		where indrelid WANTED and indisprimary and indimmediate and (relkind = 'p' or not relhassubclass) order by indrelid, attnum`,
		(*loader).key},
	// No index leads from a table to the foreign keys that refer to it, but each has triggers there.
	{ofRelation, `select distinct conrelid, confrelid, confupdtype, confdeltype from pg_trigger join pg_constraint c on c.oid = tgconstraint
		where tgrelid WANTED and contype = 'f' and confrelid = tgrelid`,
		(*loader).foreignKey},
	{ofRelation, childQuery + ` where inhparent WANTED union ` + childQuery + ` where inhrelid WANTED order by 2, 1`, (*loader).child},
	{ofRelation, `select tgrelid, tgtype, tgfoid, tgqual, not tgisinternal or tgfoid >= 16384, tgdeferrable,
		` + freeColumns + `, encode(tgargs, 'hex'),
		tgnargs > 0 and (select prosrc ~* 'nextval[[:space:]]*[(][[:space:]]*[a-z]' and prosrc ~* 'tg_argv' from pg_proc p where p.oid = tgfoid) from pg_trigger
		where tgrelid WANTED and tgenabled <> 'D' and (not tgisinternal or tgfoid >= 16384 or tgdeferrable) order by tgrelid, oid`,
		(*loader).trigger},
	{ofRelation, `select ev_class, ev_type, concat(ev_action, ' ', ev_qual) from pg_rewrite where ev_class WANTED and ev_enabled <> 'D' order by ev_class, oid`,
		(*loader).rule},
	{ofRelation, `select polrelid, polcmd, concat(polqual, ' ', polwithcheck) from pg_policy p join pg_class c on c.oid = polrelid
		where polrelid WANTED and relrowsecurity order by polrelid, p.oid`,
		(*loader).policy},

	{ofType, `select oid, typname, typbasetype, typelem, typdefaultbin, typrelid, case typtype
			when 'r' then (select rngsubtype from pg_range where rngtypid = t.oid)
			when 'm' then (select rngtypid from pg_range where rngmultitypid = t.oid) end,
		(select nspname from pg_namespace n where n.oid = typnamespace and typrelid = 0 and typelem = 0),
		case typtype when 'd' then ` + probe.DomainVersion + ` end, (select nspname from pg_namespace n where n.oid = typnamespace)
		from pg_type t where oid WANTED and ` + lasting("typnamespace"),
		(*loader).dataType},
	{ofType, `select contypid, conbin from pg_constraint where contypid WANTED and conbin is not null order by contypid, oid`,
		func(l *loader, r row) { l.addPlannedTree(typeNode(r.oid(0)), r[1], typeNode(r.oid(0))) }},

	{ofFunction, `select p.oid, prosrc, probin, prosqlbody, proargdefaults, array_to_string(proconfig, chr(1)),
		concat(prorettype, ' ', array_to_string(coalesce(proallargtypes, proargtypes::oid[]), ' ')),
		case when pronargs > 0 and coalesce(proargmodes[:pronargs] <@ '{i}', true)
			then array_to_string(coalesce(proargnames[:pronargs], array_fill(''::text, array[pronargs])), chr(1)) end,
		proname, lanname, provolatile = 'v', pronargs > 0 and pronargs - pronargdefaults <= 1, prokind = 'a',
		(select typtype in ('c', 'd', 'p') or typelem <> 0 and provariadic <> 0 from pg_type t where t.oid = proargtypes[0]), provolatile = 'i',
		prorettype = 'trigger'::regtype, array_to_string(proargnames, chr(1)),
		(select string_agg(coalesce((select typname from pg_type t where t.oid = type and t.oid < 16384), '-'), ' ' order by place)
			from unnest(coalesce(proallargtypes, proargtypes::oid[])) with ordinality types (type, place)), prosecdef, concat(pronamespace, ' ', p.xmin),
		proparallel = 's' or prorettype in ('trigger'::regtype, 'event_trigger'::regtype), proacl is null or proacl @> makeaclitem(0, proowner, 'execute', false),
		proretset, proowner, pronamespace, (select nspname from pg_namespace n where n.oid = pronamespace)
		from pg_proc p join pg_language l on l.oid = prolang where p.oid WANTED and ` + lasting("pronamespace"),
		(*loader).function},
	{ofFunction, `select aggfnoid::oid, aggtransfn::oid, aggfinalfn::oid, aggcombinefn::oid, aggserialfn::oid, aggdeserialfn::oid,
		aggmtransfn::oid, aggminvtransfn::oid, aggmfinalfn::oid from pg_aggregate where aggfnoid::oid WANTED`,
		(*loader).aggregate},

	{bindingsUnit.kind(), bindingsQuery + ` order by 1, 2`, (*loader).binding},
	{bindingsUnit.kind(), accessQuery, (*loader).access},
	{bindingsUnit.kind(), `select ` + probe.UnheardSign + ` where (` + untriggeredQuery + `)`, func(l *loader, r row) { l.units[bindingsUnit].Sign = r.text(0) }},

	{ofDatabase, `select 1`, (*loader).beginDatabase},
	{ofDatabase, probe.MayAskChanged, func(l *loader, r row) { l.TellsChanges = r.flag(0) }},
	{ofDatabase, probe.Hidden, func(l *loader, r row) { l.HidesLocks, l.HidesSettings = r.flag(0), r.flag(1) }},
	{ofDatabase, probe.IdleDomain, func(l *loader, r row) { l.IdleDomain = r.oid(0) }},
	{ofDatabase, untriggeredQuery, func(l *loader, r row) { l.Untriggered = r.flag(0) }},
	{ofDatabase, probe.MayDo, func(l *loader, r row) { l.RunsDo = r.flag(0) }},
	{ofDatabase, operatorsQuery, (*loader).operator},
	{ofDatabase, castsQuery, (*loader).cast},
	// Sorts can run the functions of an operator class too.
	{ofDatabase, `select amproc::oid, amproclefttype, amprocrighttype, a.oid from pg_amproc a join pg_proc p on p.oid = amproc
		where a.oid >= 16384 and prolang <> 13 order by a.oid`,
		func(l *loader, r row) { l.implyForTypes(r.oid(0), part{Node: partNode(r.oid(3))}, r.oid(1), r.oid(2)) }},
	{ofDatabase, typeCodeQuery, (*loader).typeCode},
	{ofDatabase, `select nspname from pg_namespace join pg_authid on rolname = nspname order by 1`,
		func(l *loader, r row) { l.RoleSchemas = append(l.RoleSchemas, r.text(0)) }},
	{ofDatabase, `select evtfoid from pg_event_trigger where evtenabled <> 'D' and evtevent <> 'login'
		and evtfoid is distinct from to_regproc('pg_catalog.holdfast_ddl') order by oid`,
		func(l *loader, r row) { l.useFunction(l.DDL, r.oid(0)) }},
	{ofDatabase, `select distinct lower(split_part(name, '.', 1)) from pg_settings where name like '%.%'`,
		func(l *loader, r row) { l.ModulePrefixes = append(l.ModulePrefixes, r.text(0)) }},
	{ofDatabase, `select distinct probin from pg_proc where oid >= 16384 and prolang = 13 and ` + lasting("pronamespace"),
		func(l *loader, r row) { l.libraries = append(l.libraries, libraryName(r.text(0))) }},
	{ofDatabase, librariesQuery, (*loader).library},
	{ofDatabase, pathsQuery, (*loader).path},
	{ofDatabase, emptySettingsQuery, (*loader).emptySettings},
	{ofDatabase, `select current_setting('shared_preload_libraries'), ` + sessionLibraries, (*loader).preloaded},
}

// sessionLibraries lists, between commas, what any session may load as it starts.
const sessionLibraries = `concat_ws(',', current_setting('session_preload_libraries'), current_setting('local_preload_libraries'),
	(select string_agg(split_part(s, '=', 2), ',' order by s) from pg_db_role_setting, unnest(setconfig) s where s like '%\_preload\_libraries=%'))`

// load reads the units with these IDs, or with nil all that there are. Those that are gone are left out.
func (l *loader) load(ctx context.Context, conn *pgconn.PgConn, ids []nodeID) error {
	oids := map[kind][]string{}
	for _, id := range ids {
		oids[id.kind()] = append(oids[id.kind()], strconv.FormatUint(id.key(), 10))
	}
	// A catalog's statistics are out of date just when it is being changed.
	query := []string{"set local enable_seqscan = " + strconv.FormatBool(ids == nil)}
	var wanted []step
	for i, s := range steps {
		sql := strings.ReplaceAll(s.query, "WANTED", ">= 16384")
		switch {
		case s.of == ofBuiltin && len(l.functions) > 0, s.of == ofWhole && ids != nil:
			continue
		case s.of > ofDatabase || ids == nil:
		case oids[s.of] == nil:
			continue
		case sql != s.query: // planning it would take most of the time
			name := fmt.Sprint("holdfast_load_", i)
			sql = prepared(conn, name, strings.ReplaceAll(s.query, "WANTED", "= any($1::oid[])"), false) + "execute " + name + " ('{" + strings.Join(oids[s.of], ",") + "}')"
		}
		if l.guest {
			sql = ForGuest(sql)
		}
		wanted, query = append(wanted, s), append(query, sql)
	}
	err := eachRow(ctx, conn, strings.Join(query, ";\n"), func(result int, r row) { wanted[result].row(l, r) })
	if err == nil {
		err = l.readLibraries(ctx, conn)
	}
	l.finish()
	return err
}

// eachRow runs some statements, and numbers the results of those that have columns.
func eachRow(ctx context.Context, conn *pgconn.PgConn, statements string, visit func(result int, r row)) error {
	results := conn.Exec(ctx, statements)
	for next := 0; results.NextResult(); {
		result := results.ResultReader()
		if len(result.FieldDescriptions()) > 0 {
			for result.NextRow() {
				visit(next, result.Values())
			}
			next++
		}
		_, _ = result.Close() // results.Close reports it too
	}
	if err := results.Close(); err != nil {
		return fmt.Errorf("read the catalog: %w", err)
	}
	return nil
}

// row is valid only until the next one is read.
type row [][]byte

func (r row) text(i int) string { return string(r[i]) }
func (r row) oid(i int) uint32  { return parseOID(r[i]) }
func (r row) flag(i int) bool   { return string(r[i]) == "t" }

func (l *loader) beginDatabase(row) {
	l.newUnit(databaseUnit, "")
	l.Always, l.DDL = databaseUnit.at(databaseAlways), databaseUnit.at(databaseDDL)
}

func (l *loader) builtin(r row) {
	f := function{name: r.text(1), volatile: r.flag(2), stable: r.flag(4)}
	if l.functions[r.oid(0)] = f; f.stable {
		l.stable = append(l.stable, f.name)
	}
	if f.volatile {
		l.volatile = append(l.volatile, f.name)
	} else {
		l.names = append(l.names, f.name)
	}
	if l.bySymbol[r.text(3)] == 0 {
		l.bySymbol[r.text(3)] = r.oid(0)
	}
}

func (l *loader) relation(r row) {
	oid, kind := r.oid(0), r[3][0]
	u := l.newUnit(l.action(oid, actRead), r.text(2))
	u.Schema, u.Sequence, u.Unlogged, u.Also = r.text(1), kind == 'S', r.flag(4), userNode(ofDatabase, r.oid(5), databaseImplied)
	switch l.kinds[oid] = kind; {
	case oid < firstUserOID:
		l.systemRelation(u, kind)
	case kind == 'f':
		l.flag(u.ID.at(actRead), outside|ReadsAnySetting)
		l.flag(u.ID.at(actTruncate), outside)
	case !strings.Contains("rpvmSc", r.text(3)): // of a later PostgreSQL
		l.flag(u.ID.at(actRead), Unknown)
	case u.Sequence:
		l.flag(u.ID.at(actRead), PrimaryOnly)
		l.node(u.ID.at(actAdvance)).facts = facts{Flags: advances, Sequences: []uint32{oid}}
	}
	for _, a := range []action{actRead, actTruncate, actCheck, actAdvance} {
		if u.Unlogged && (a != actAdvance || u.Sequence) {
			l.flag(u.ID.at(a), Unlogged|PrimaryOnly)
		}
	}
}

func (l *loader) systemRelation(u *unit, kind byte) {
	l.flag(u.ID.at(actRead), hiddenInView(u.Name))
	if kind == 'v' && !replicatedViews[u.Name] {
		l.flag(u.ID.at(actRead), PrimaryOnly|TransactionTime)
	}
	if u.Name == tlsView {
		l.link(u.ID.at(actRead), readsEncryption)
	}
	if u.Name == "pg_settings" {
		l.flag(u.ID.at(actRead), SeesTimeout)
		l.flag(u.ID.at(actUpdate), Opaque) // a rule turns it into set_config
	}
	if kind != 'v' {
		for _, a := range []action{actInsert, actUpdate, actDelete} {
			l.node(u.ID.at(a)).facts = facts{Flags: Schema, Changes: []string{sqltext.Hole}}
		}
	}
}

func (l *loader) dataType(r row) {
	u := l.newUnit(typeNode(r.oid(0)), r.text(1))
	madeOf := cmp.Or(r.oid(2), r.oid(3), r.oid(6))
	u.Also, u.typed(madeOf).Value = cmp.Or(l.action(r.oid(5), actRow), typeNode(madeOf)), madeOf
	u.Callable, u.Schema, u.home = r.oid(5) == 0 && !strings.HasPrefix(u.Name, "_"), r.text(7), r.text(9)
	u.noteDomain(r.text(8))
	if l.addTree(u.ID.at(typeDefault), r[4]); r[4] != nil {
		u.Source = xxh3.Hash(r[4]) // no lock keeps it as it is
	}
}

func (l *loader) column(r row) {
	oid, dataType := r.oid(0), r.oid(2)
	l.generatedColumn(r)
	l.link(l.action(oid, actRow), typeNode(dataType))
	switch r.text(3) {
	case "v":
		l.addTree(l.action(oid, actRead), r[4])
	case "s":
		l.addTree(l.action(oid, actCheck), r[4])
	default:
		node := l.addDefault(oid, int(r.oid(6)), r.text(1))
		if l.addTree(node, r[4]); r[4] == nil {
			l.link(node, userNode(ofType, dataType, typeDefault))
		}
		l.link(node, l.action(r.oid(5), actAdvance))
	}
}

func (l *loader) columns(r row) {
	if u := l.units[l.action(r.oid(0), actRead)]; u != nil {
		for column := range strings.SplitSeq(r.text(1), "\x01") {
			dataType, name, _ := strings.Cut(column, " ")
			u.Columns = append(append(u.Columns, shortHash(name)...), shortHash(dataType)...)
			oid, _, _ := strings.Cut(dataType, ",")
			u.noteField(name, parseOID(oid))
		}
	}
}

func (l *loader) check(r row) { l.addTree(l.action(r.oid(0), actCheck), r[1]) }

func (l *loader) foreignKey(r row) {
	child, parent := r.oid(0), r.oid(1)
	l.link(l.action(parent, actTruncate), l.action(child, actTruncate))
	for i, a := range []action{actUpdate, actDelete} {
		from := l.action(parent, a)
		switch r.text(2 + i) {
		case "c":
			if l.link(from, l.action(child, a)); child == parent {
				l.link(from, cascadesWithin)
			}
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
	l.link(l.action(child, actInherit), l.action(parent, actInherit))
	if r.flag(2) {
		// An update can move a row, and a partition shares its parent's identity columns.
		l.link(l.action(parent, actInsert), l.action(child, actInsert))
		l.link(l.action(parent, actUpdate), l.action(child, actInsert))
		l.link(l.action(parent, actUpdate), l.action(child, actDelete))
		l.link(l.addDefault(child, 0, ""), l.action(parent, actDefaults))
		l.link(l.action(child, actCheck), l.action(parent, actCheck))
	}
}

// triggerEvents are the bits of pg_trigger.tgtype.
var triggerEvents = [actionCount]uint32{actInsert: 4, actDelete: 8, actUpdate: 16, actTruncate: 32}

func (l *loader) trigger(r row) {
	arguments, _ := hex.AppendDecode(nil, r[7]) // the server made it
	for a, bit := range triggerEvents {
		node := l.action(r.oid(0), action(a))
		if r.oid(1)&bit != 0 && r.flag(4) {
			l.useFunction(node, r.oid(2))
			l.noteVeto(node, r.oid(1), r.oid(2))
			if l.addTree(node, r[3]); r[3] != nil {
				l.flagIfFresh(node, wavers)
			}
			if r.flag(8) { // so that the sequence's value is read back
				for name := range strings.SplitSeq(strings.TrimSuffix(string(arguments), "\x00"), "\x00") {
					l.node(node).Calls = append(l.node(node).Calls, storedCall{Name: "nextval", Args: []string{name}})
				}
			}
			l.node(node).Free = sortedOnce(append(l.node(node).Free, freeFields(r.text(6), string(arguments))...))
		}
		if r.oid(1)&bit != 0 && r.flag(5) { // deferrable foreign keys and unique constraints have such triggers too
			if l.flag(node, Deferred); r.flag(4) {
				l.flag(node, defersCode)
				l.node(node).Late = append(l.node(node).Late, userNode(ofFunction, r.oid(2), functionCall))
			}
		}
	}
}

func (l *loader) rule(r row) {
	oid := r.oid(0)
	if actions := commandActions[int(r.oid(1))]; actions != nil {
		l.addTree(l.action(oid, actions[0]), r[2])
		l.flagIfFresh(l.action(oid, actions[0]), byChance)
		return
	}
	if l.kinds[oid] == 'm' {
		l.addTree(l.action(oid, actRefresh), r[2])
		l.flagIfFresh(l.action(oid, actRefresh), wavers)
		return
	}
	// A write to a view may go to any relation that it reads.
	for _, base := range l.addTree(l.action(oid, actRead), r[2]) {
		for _, a := range []action{actInsert, actUpdate, actDelete, actDefaults} {
			if base != oid {
				l.link(l.action(oid, a), l.action(base, a))
			}
		}
	}
	l.link(l.action(oid, actInsert), l.action(oid, actDefaults))
	l.flagIfFresh(l.action(oid, actRead), byChance)
}

// A read that locks its rows is subject to the policies for UPDATE too.
var policyActions = map[string]action{"*": actRead, "r": actRead, "a": actInsert, "w": actRead, "d": actDelete}

func (l *loader) policy(r row) {
	applies := l.action(r.oid(0), policyActions[r.text(1)])
	node := policyOf(applies)
	l.flag(applies, secured)
	l.link(applies, node)
	l.addTree(node, r[2])
	l.flagIfFresh(node, byChance)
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
