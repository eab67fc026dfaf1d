package store

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"holdfast/internal/shared/wait"
)

// Of two members, each has every entry that was committed, and neither commits another without its peer.
// So one of them may go on alone, if it is sure that the other never will.

// StandAlone starts this member again without the named one, if those are all and they have no leader.
func (e *Embedded) StandAlone(ctx context.Context, without string) error {
	etcd := e.etcd.Load()
	if etcd == nil || etcd.Server.Leader() != 0 || !isOneOfTwo(etcd.Server.Cluster().Members(), uint64(etcd.Server.MemberID()), without) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 15*leaderlessPatience)
	defer cancel()
	defer e.alone.Store(false)
	for e.alone.Store(true); wait.Sleep(ctx, tendInterval) == nil; {
		if _, err := e.store.Read(ctx); err == nil {
			return nil
		}
	}
	return errors.New("etcd cannot go on without " + without + ", which may have stored a last change")
}

// isOneOfTwo is false of a learner, without which the other commits.
func isOneOfTwo(members []*membership.Member, self uint64, other string) bool {
	isSelf := func(m *membership.Member) bool { return uint64(m.ID) == self && !m.IsLearner }
	isOther := func(m *membership.Member) bool { return uint64(m.ID) != self && m.Name == other }
	return len(members) == 2 && slices.ContainsFunc(members, isSelf) && slices.ContainsFunc(members, isOther)
}

// knowsEachOutcome reports whether this stopped member has committed its whole log. To stand alone drops the rest, which the other may have acted on.
func (e *Embedded) knowsEachOutcome() bool {
	dir := filepath.Join(e.cfg.Dir, "member", "wal")
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil || len(snapshots) == 0 {
		return false
	}
	log, err := wal.OpenForRead(zap.NewNop(), dir, snapshots[len(snapshots)-1])
	if err != nil {
		return false
	}
	defer log.Close()
	_, state, entries, err := log.ReadAll()
	for _, entry := range entries {
		if entry.GetIndex() > state.GetCommit() && len(entry.Data) > 0 {
			return false
		}
	}
	return err == nil
}
