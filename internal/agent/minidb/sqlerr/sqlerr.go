// Package sqlerr carries SQL errors from wherever they arise in a statement to
// the statement's boundary. Any step of any expression can fail, so they travel
// as panics. Code that can raise must hold no mutex without a deferred unlock.
package sqlerr

import (
	"fmt"
	"log/slog"
	"runtime/debug"

	"holdfast/internal/shared/wire"
)

// New makes an error with the given SQLSTATE.
func New(code, format string, args ...any) *wire.Error {
	return &wire.Error{Severity: wire.SeverityError, Code: code, Message: fmt.Sprintf(format, args...)}
}

// Raise ends the statement with an error.
func Raise(code, format string, args ...any) { panic(New(code, format, args...)) }

// Unsupported makes the error for anything outside the SQL subset.
func Unsupported(format string, args ...any) *wire.Error {
	err := New("0A000", "the built-in database does not support "+format, args...)
	err.Hint = "It runs a subset of SQL. Use --engine postgres for the rest."
	return err
}

// RefuseIf raises Unsupported if a statement uses the named feature.
func RefuseIf(used bool, feature string) {
	if used {
		panic(Unsupported("%s", feature))
	}
}

// Catch runs f and returns the error that it raised, if any. Any other panic is
// a bug, which is logged and fails only that statement.
func Catch(f func()) (err *wire.Error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *wire.Error:
			err = cause
		default:
			slog.Error("internal error", "cause", cause, "stack", string(debug.Stack()))
			err = New("XX000", "internal error: %v", cause)
		}
	}()
	f()
	return nil
}
