package store

import (
	"errors"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

func TestAMemberWithAnUndecidedEntryDoesNotStandAlone(t *testing.T) {
	for commit, want := range map[uint64]bool{1: false, 2: true} {
		e := NewEmbedded(EmbeddedConfig{Dir: t.TempDir()}, nil)
		log, err := wal.Create(zap.NewNop(), filepath.Join(e.cfg.Dir, "member", "wal"), nil)
		if err != nil {
			t.Fatal(err)
		}
		var entries []*raftpb.Entry
		for i, data := range []string{"a record", "a claim", ""} {
			entries = append(entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(i + 1)), Data: []byte(data)})
		}
		err = errors.Join(log.Save(&raftpb.HardState{Term: new(uint64(1)), Commit: &commit}, entries), log.Close())
		if got := e.knowsEachOutcome(); got != want || err != nil {
			t.Errorf("with %d entries committed, it says %t (error: %v)", commit, got, err)
		}
	}
}

func TestALearnerDoesNotStandAlone(t *testing.T) {
	for _, learner := range []bool{false, true} {
		self, other := &membership.Member{ID: 1}, &membership.Member{ID: 2}
		self.Name, self.IsLearner, other.Name = "a", learner, "b"
		members := []*membership.Member{self, other}
		if got := isOneOfTwo(members, 1, "b"); got == learner || isOneOfTwo(members, 1, "c") {
			t.Errorf("learner: %t; it may go on without the other: %t", learner, got)
		}
	}
}
