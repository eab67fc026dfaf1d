package effects

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A custom setting is NULL until a backend has made it, and empty ever after.
// nullif(current_setting(name, true), '') cannot tell which, nor can coalesce.

// lenientRead analyses the two arguments of such a call, if they are of that form.
func (w *walker) lenientRead(value, other *pg.Node) bool {
	call := value.GetFuncCall()
	if len(call.GetArgs()) != 2 || w.withoutCasts(other).GetAConst() == nil {
		return false
	}
	if _, name := w.qualified(call.Funcname); name != "current_setting" || !slices.Equal(w.texts(other), []string{""}) {
		return false
	}
	w.children(call)
	w.visit(other)
	first := len(w.Gets)
	if args := w.call(call); args.isTrue(1) {
		w.markLenient(first)
	}
	return true
}

func (w *walker) markLenient(first int) {
	for i := range w.Gets[first:] {
		w.Gets[first+i].Lenient = true
	}
}
