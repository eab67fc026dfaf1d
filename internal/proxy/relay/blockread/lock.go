package blockread

import (
	"strconv"
	"strings"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// To parse a query, a server locks its tables until the transaction ends, and from then on refuses SET TRANSACTION. Unlike LOCK TABLE, that asks
// for no privilege on the whole table, takes a materialized view, and finds each name just as the client's text would.

// Lockable reports whether AppendLock can name a statement's tables in any encoding.
func Lockable(st *effects.Statement) bool {
	for _, table := range st.Tables {
		if !effects.IsASCII(table) {
			return false
		}
	}
	return true
}

// AppendLock appends a Parse of the unnamed statement that takes the locks which a read would.
func AppendLock(dst []byte, st *effects.Statement) []byte {
	start := len(dst)
	dst = append(wire.AppendString(wire.Begin(dst, wire.Parse), ""), "select from "...)
	for i, table := range st.Tables {
		if i > 0 {
			dst = append(dst, ", "...)
		}
		if schema, name, qualified := strings.Cut(table, `"`); qualified {
			dst, table = append(append(append(dst, '"'), schema...), `".`...), name
		}
		dst = strconv.AppendInt(append(append(append(dst, '"'), table...), `" t`...), int64(i), 10)
	}
	return wire.End(append(dst, 0, 0, 0), start)
}

// TableAt returns the table that the text of AppendLock has at an error's position.
func TableAt(st *effects.Statement, position int) string {
	const head, tail = wire.HeaderSize + 1, 3 // of the message
	for i, table := range st.Tables {
		if position <= len(AppendLock(nil, &effects.Statement{Tables: st.Tables[:i+1]}))-head-tail {
			return table
		}
	}
	return ""
}
