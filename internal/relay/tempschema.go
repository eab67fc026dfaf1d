package relay

import (
	"holdfast/internal/effects"
	"holdfast/internal/session"
)

// A backend keeps its temporary schema for life. It is empty by the time that another session has the
// backend, but functions such as pg_my_temp_schema() would still show it to one that has never made one.

// noteTemporarySchema says that the session may have made one on its backend.
func (s *Session) noteTemporarySchema() { s.hasTempSchema, s.backend.hasTempSchema = true, true }

// checkTemporarySchema finds another backend for statements that could see it. Queries of the catalogs that only
// compare it with each schema are common, and find nothing in it, so they are not worth a transaction that has begun.
func (s *Session) checkTemporarySchema(stmts []effects.Statement) step {
	if !s.backend.hasTempSchema || s.hasTempSchema || s.pin&session.TemporaryObjects != 0 {
		return step{}
	}
	var traits effects.Traits
	for i := range stmts {
		traits |= stmts[i].Traits
	}
	switch shows := traits&effects.ShowsTemporarySchema != 0; {
	case shows && !s.movable():
		return refuseWith(errTemporarySchema)
	case shows, traits&effects.ComparesTemporarySchema != 0 && !s.w.started && s.movable():
		return restartWith(needs{noTempSchema: true})
	}
	return step{}
}

var errTemporarySchema = explained(newError(codeNotRunnable, "cannot tell that the session has no temporary schema"),
	"The session is tied to a server connection on which another session has made one.",
	"Ask in the first statement of a transaction.")
