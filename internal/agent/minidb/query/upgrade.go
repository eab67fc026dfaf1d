package query

import (
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/store"
)

// namesNow finds the one time that changes. Any other is best left to the session's zone, since that of its author is not known.
var namesNow = regexp.MustCompile(`(?i)'[^']*\bnow\b[^']*'`)

// FixDefaults gives 'now' in a table's defaults the value that it has now, as a definition does. An earlier release kept its text.
// The rows are copied unchecked, since they stay as they are.
func (c *Context) FixDefaults(table *store.Relation) {
	c.Txn.Snapshot()
	if c.fixedDefaults(table) == nil {
		return
	}
	table = c.LockTable(&pg.RangeVar{Relname: table.Name}, 0)
	if def := c.fixedDefaults(table); def != nil {
		fixed := c.Txn.Define(*def, table)
		c.Txn.ScanLatest(table, func(row store.Tuple) bool {
			c.Txn.Write(c, fixed, store.Tuple{}, slices.Clone(row.Values))
			return true
		})
	}
}

// fixedDefaults is nil if no default changes.
func (c *Context) fixedDefaults(table *store.Relation) (fixed *store.Definition) {
	compiler, _ := c.standalone()
	compiler.stored = true
	def := editable(table)
	for i, column := range table.Columns {
		if !isText(column.Default) || !namesNow.MatchString(column.Default) {
			continue
		}
		if compiler.defaultOf(&def.Columns[i]); !sameExpression(decode(column.Default), decode(def.Columns[i].Default)) {
			fixed = def
		}
	}
	return fixed
}
