package tenure

import "holdfast/internal/shared/effects"

// Until its block commits, a cursor WITH HOLD reads under the snapshot of its DECLARE, as any other does.

// HoldsCursor reports whether a statement declares such a cursor. One whose query may write is treated as any write.
func HoldsCursor(st *effects.Statement) bool {
	const cursor = effects.Acquires | effects.ForceMarker
	return st.Flags&(cursor|effects.Writes) == cursor && st.Kind == effects.Plain
}

// holdsRows reports whether it does so over a table.
func holdsRows(st *effects.Statement) bool { return HoldsCursor(st) && st.ReadsRows }
