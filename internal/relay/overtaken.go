package relay

import (
	"slices"

	"holdfast/internal/effects"
)

// CREATE INDEX CONCURRENTLY and its like wait for the old snapshots and the lock holders on the primary, and know nothing of a
// replica's. A read there can be overtaken by one, and use an index or a file that lacks its rows. The replica's reply is
// held whole, and its check reports any such change. So a read runs again on the primary if a table of its has changed meanwhile.

// replicaSchema is what every replica had replayed when a read was sent to one.
type replicaSchema struct {
	definitions effects.Version
	storage     effects.StorageVersion
}

func (db *database) onReplicas() replicaSchema {
	return replicaSchema{db.spread.everywhere, db.spread.storage}
}

func (db *database) changedSince(q *effects.Query, then replicaSchema) bool {
	return db.analyzer.ChangedSince(q, then.definitions) || db.analyzer.StorageChangedSince(q, then.storage)
}

// plansLate reports whether the attempt is a replica's read that may plan queries long after it has taken its snapshot.
func (w *work) plansLate() bool { return w.replica && w.callsCode && !w.cutShort }

// overtaken reports whether a read on a replica may have met such a change. The agent has read the catalog for its check by now, if it could.
func (s *Session) overtaken() bool {
	w, db, stirs := s.w, s.class.db, &s.backend.stirs
	if !w.replica {
		return false
	}
	inDoubt := w.plansLate() && w.check != 0 && stirs.lastYes >= w.check
	return inDoubt && stirs.ticket != 0 || slices.ContainsFunc(w.relied, func(on relied) bool {
		return db.changedSince(on.query, w.schemaThen) || inDoubt && db.looks.all < stirs.look && on.query.ComputesNames()
	})
}
