package effects

import (
	"regexp"
	"slices"
	"strings"
)

// This file tells what gives another value each time that it runs, apart from the transaction's time. It serves a forecast, and proves nothing.

var anewFunctions = strings.Fields(`array_sample array_shuffle clock_timestamp gen_random_bytes gen_random_uuid gen_salt inet_server_addr inet_server_port
	lo_creat lo_from_bytea nextval pg_current_snapshot pg_current_wal_flush_lsn pg_current_wal_insert_lsn pg_current_wal_lsn pg_current_xact_id
	pg_export_snapshot pg_postmaster_start_time random random_normal statement_timestamp timeofday txid_current txid_current_snapshot
	uuid_generate_v1 uuid_generate_v1mc uuid_generate_v4 uuidv4 uuidv7`)

var (
	callsAnew  = regexp.MustCompile(`(?i)\b(` + strings.Join(anewFunctions, "|") + `)"?\s*\(`)
	assignsNew = regexp.MustCompile(`(?i)(?:\binto\s+(?:strict\s+)?"?new"?\s*\.\s*"?(\w+)|\bnew"?\s*\.\s*"?(\w+)"?\s*:?=([^;]*))`)
	anyCall    = regexp.MustCompile(`(\w+)"?\s*\(`)
)

// CallsAnew reports whether a function of that name may.
func (s Scope) CallsAnew(function string) bool {
	w := walker{analysis: newAnalysis(s.catalog)}
	w.useAll(s.catalog.named(function).functions)
	return slices.Contains(anewFunctions, function) || s.reachesAnew(w.Uses...)
}

// ReadsAnew reports whether a view of that name may.
func (s Scope) ReadsAnew(schema, name string) bool {
	return slices.ContainsFunc(s.relations(schema, name), func(u *unit) bool { return u != nil && u.isView() && s.reachesAnew(u.ID) })
}

// DefaultsAnew returns the columns of a table whose defaults may.
func (s Scope) DefaultsAnew(schema, name string) (columns []string) {
	for _, u := range s.relations(schema, name) {
		for i := 0; u != nil && i < len(u.Defaults); i++ {
			if d := u.Defaults[i]; d.Name != "" && s.reachesAnew(d.Node) {
				columns = append(columns, d.Name)
			}
		}
	}
	return columns
}

// TriggersAnew returns the columns to which a table's triggers assign such a value, at an insert or else at an update.
func (s Scope) TriggersAnew(schema, name string, inserts bool) (columns []string) {
	a := actUpdate
	if inserts {
		a = actInsert
	}
	for _, u := range s.relations(schema, name) {
		if u == nil || u.node(u.ID.at(a)) == nil {
			continue
		}
		for _, function := range u.node(u.ID.at(a)).Uses {
			for _, m := range assignsNew.FindAllStringSubmatch(s.catalog.bodyOf(function).PLpgSQL, -1) {
				calls := anyCall.FindAllStringSubmatch(strings.ToLower(m[3]), -1)
				if m[1] != "" && s.reachesAnew(function) || slices.ContainsFunc(calls, func(call []string) bool { return s.CallsAnew(call[1]) }) {
					columns = append(columns, strings.ToLower(m[1]+m[2]))
				}
			}
		}
	}
	return columns
}

func (s Scope) reachesAnew(from ...nodeID) (does bool) {
	w := walker{analysis: newAnalysis(s.catalog)}
	w.follow(from, func(n *node, f *facts) {
		does = does || len(f.Sequences) > 0 || callsAnew.MatchString(n.PLpgSQL) || callsAnew.MatchString(n.SQL)
	})
	return does || w.reached.wallClock || w.reached.fresh&DisguisesFresh != 0
}
