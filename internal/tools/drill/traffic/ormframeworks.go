package traffic

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// A framework is an ORM with its usual driver and pool.
type framework struct {
	name         string
	protocol     protocol
	extendedOnly bool // even its commands are never simple queries
	cache        int  // prepared statements

	// table and column are how it writes those. {t} is the table, {a} its first letter, and {c} the column.
	table, column string
	labels        bool   // it names each column that it selects
	path          string // selects a request's tenant; without it, each table is qualified
	oneTenant     bool   // the tenant is in its connection string
	arrays        bool   // it sends a list as one array

	settings, lookups []string // when it connects
	ping              string   // at checkout,
	pingPercent       int      // this often
	reset             string   // goes out with the first statement after a checkout
	reconnectPercent  int

	begin, beginReads, endReads string // the last two only if it reads in blocks
	beginsAhead                 bool   // BEGIN goes out with the first statement
	savepoint                   string // {n} counts
	drawsIDs                    bool   // by nextval, before the INSERT
	increments                  bool   // it updates with RETURNING, where others lock the row and send new values
}

const (
	typesByName = "SELECT t.oid, t.typname FROM pg_type t WHERE t.typname IN ('int2', 'int4', 'int8', 'oid', 'float4', 'float8', 'numeric', 'bool', 'timestamp', 'timestamptz')"
	typesByKind = "SELECT t.oid, t.typname, t.typelem, t.typtype, t.typbasetype, r.rngsubtype FROM pg_type t LEFT JOIN pg_range r ON r.rngtypid = t.oid WHERE t.typtype IN ('r', 'e', 'd')"
	typeOfName  = "SELECT t.oid, t.typarray FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace WHERE t.typname = 'citext'"
	enumLabels  = "SELECT t.oid, e.enumlabel FROM pg_enum e JOIN pg_type t ON t.oid = e.enumtypid ORDER BY t.oid, e.enumsortorder"
	tableFields = "SELECT a.attname, format_type(a.atttypid, a.atttypmod), pg_get_expr(d.adbin, d.adrelid), a.attnotnull, col_description(a.attrelid, a.attnum) " +
		"FROM pg_attribute a LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum " +
		"WHERE a.attrelid = 'drill_orm_0.orders'::regclass AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum"
)

var frameworks = []*framework{
	{
		name: "rails", protocol: preparedOnce, cache: 1000, table: `"{t}"`, column: `"{t}"."{c}"`, path: `SET search_path TO "{S}", "public"`,
		settings: []string{"SET client_min_messages TO 'warning'", "SET standard_conforming_strings = on", "SET intervalstyle = iso_8601", "SET SESSION timezone TO 'UTC'"},
		lookups:  []string{typesByName, typesByKind, "SHOW search_path", "SHOW max_identifier_length", tableFields},
		ping:     ";", pingPercent: 100, begin: "BEGIN", savepoint: "active_record_1",
	},
	{
		name: "django", protocol: interpolated, table: `"{t}"`, column: `"{t}"."{c}"`, path: "SET search_path = '{S}','public'",
		settings: []string{"SELECT set_config('TimeZone', 'UTC', false)"}, lookups: []string{typeOfName},
		ping: "SELECT 1", pingPercent: 100, reconnectPercent: 2, begin: "BEGIN", beginReads: "BEGIN", endReads: "COMMIT", savepoint: `"s{p}_x{n}"`,
	},
	{
		name: "sqlalchemy", protocol: interpolated, table: "{t}", column: "{t}.{c}", labels: true,
		lookups: []string{"BEGIN", typeOfName, "select pg_catalog.version()", "select current_schema()", "show transaction isolation level", "show standard_conforming_strings", "ROLLBACK"},
		ping:    "SELECT 1", pingPercent: 100, begin: "BEGIN", beginReads: "BEGIN", endReads: "ROLLBACK", savepoint: "sa_savepoint_1",
	},
	{
		name: "hibernate", protocol: namedWhenHot, extendedOnly: true, cache: 256, table: "{t} {a}1_0", column: "{a}1_0.{c}", path: "SET SESSION search_path TO '{S}', 'public'",
		settings: []string{"SET extra_float_digits = 3", "SET application_name = 'PostgreSQL JDBC Driver'"},
		lookups:  []string{"SHOW TRANSACTION ISOLATION LEVEL", "select current_schema()", typeOfName},
		ping:     "", pingPercent: 10, begin: "BEGIN", beginReads: "BEGIN READ ONLY", endReads: "COMMIT", beginsAhead: true, savepoint: "JDBC_SAVEPOINT_{n}", drawsIDs: true,
	},
	{
		name: "prisma", protocol: preparedOnce, cache: 100, table: `"{t}"`, column: `"{t}"."{c}"`, oneTenant: true,
		settings: []string{`SET search_path = "{S}", public; SET NAMES 'UTF8'`}, lookups: []string{enumLabels},
		ping: "SELECT 1", pingPercent: 5, begin: "BEGIN", increments: true,
	},
	{
		name: "efcore", protocol: unnamed, table: "{t} AS {a}", column: "{a}.{c}", oneTenant: true, arrays: true,
		lookups: []string{"SELECT version(); " + typesByKind + "; " + enumLabels},
		reset:   "DISCARD ALL", begin: "BEGIN TRANSACTION ISOLATION LEVEL READ COMMITTED", beginsAhead: true, savepoint: `"__EFSavePoint"`, increments: true,
	},
}

var ormHabits = []string{
	"types", "triggers", "catalog", "pings", "resets", "paths", "logins", "read-blocks", "savepoints", "functions", "locks", "temp", "analyze", "migrations",
}

// ORMParts lists the frameworks and habits that the orm mix can do without.
func ORMParts() (names []string) {
	for _, f := range frameworks {
		names = append(names, f.name)
	}
	return append(names, ormHabits...)
}

func (c *Config) has(part string) bool { return !slices.Contains(c.Without, part) }

func (c *Config) frameworks() []*framework {
	return slices.DeleteFunc(slices.Clone(frameworks), func(f *framework) bool { return !c.has(f.name) })
}

func (c *Config) validateORM() error {
	for _, part := range c.Without {
		if !c.ORM || !slices.Contains(ORMParts(), part) {
			return fmt.Errorf("cannot leave out %q; only the orm mix has parts, which are %s", part, strings.Join(ORMParts(), ", "))
		}
	}
	if len(c.frameworks()) == 0 {
		return fmt.Errorf("the orm mix needs one of its %d frameworks", len(frameworks))
	}
	return nil
}

// In a template, <t> is a table or function, [t] a table in FROM, [t.c] its column, and [t.*] all of them.
var placeholder = regexp.MustCompile(`<(\w+)>|\[(\w+)(?:\.(\w+|\*))?\]`)

// phrasebook has each framework's text of each template.
type phrasebook struct{ texts sync.Map }

type phrase struct {
	framework *framework
	schema    string // empty if the search path has it
	template  string
}

func (b *phrasebook) text(cfg *Config, p phrase) string {
	if text, known := b.texts.Load(p); known {
		return text.(string)
	}
	text := placeholder.ReplaceAllStringFunc(cfg.withTypes(p.template), func(found string) string {
		parts := placeholder.FindStringSubmatch(found)
		return p.spell(parts[1], parts[2], parts[3])
	})
	b.texts.Store(p, text)
	return text
}

func (p phrase) spell(object, table, column string) string {
	fill := func(form, column string) string {
		return strings.NewReplacer("{t}", table, "{a}", table[:1], "{c}", column).Replace(form)
	}
	qualifier := ""
	if p.schema != "" {
		qualifier = p.schema + "."
	}
	switch {
	case object != "":
		return qualifier + object
	case column == "":
		return qualifier + fill(p.framework.table, "")
	case column != "*":
		return fill(p.framework.column, column)
	}
	form := p.framework.column
	if p.framework.labels {
		form += " AS {t}_{c}"
	}
	var all []string
	for _, column := range ormColumns[table] {
		all = append(all, fill(form, column))
	}
	return strings.Join(all, ", ")
}
