package block

import (
	"testing"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

var errLost = failure.NotReplayed(replay.JournalFull)

func lostBlock(onlyRead bool) (*Client, *Loss) {
	c, l := new(None()), new(Loss)
	c.BeginBlock(Plain)
	c.FollowSavepoint(&effects.Statement{Kind: effects.Savepoint, Name: "a"})
	l.Lose(c, errLost, l.Weigh(c, onlyRead))
	return c, l
}

func TestALostBlockLooksOpenUntilItsErrorAndAfterARollbackToASavepoint(t *testing.T) {
	c, l := lostBlock(false)
	want := func(when string, status byte) {
		t.Helper()
		if got := l.Status(c); got != status {
			t.Errorf("%s the status is %c", when, got)
		}
	}
	want("before the error", wire.InBlock)
	_ = l.Raise(c, errLost, true)
	want("after a driver's own question", wire.InBlock)
	_ = l.Raise(c, errLost, false)
	want("after the error", wire.Failed)
	if l.RunSavepoint(c, &effects.Statement{Kind: effects.Savepoint, Name: "b"}) || l.RunSavepoint(c, &effects.Statement{Kind: effects.RollbackTo, Name: "b"}) {
		t.Error("a failed block has made a savepoint")
	}
	l.RunSavepoint(c, &effects.Statement{Kind: effects.RollbackTo, Name: "a"})
	want("after ROLLBACK TO", wire.InBlock)
	if end := l.End(c, &effects.Statement{Kind: effects.Commit, Chain: true}); end.Failure == nil || end.Chains {
		t.Errorf("its COMMIT AND CHAIN gives %+v", end)
	}
}

func TestOnlyALostBlockThatHasOnlyReadAndHasNotHeardCommits(t *testing.T) {
	commit := &effects.Statement{Kind: effects.Commit}
	c, l := lostBlock(true)
	if end := l.End(c, commit); end != (Outcome{Tag: "COMMIT"}) {
		t.Errorf("it gives %+v", end)
	}
	if _ = l.Raise(c, errLost, false); l.End(c, commit).Failure == nil {
		t.Error("it commits after its error")
	}
	if c, l = lostBlock(false); l.End(c, commit).Failure == nil {
		t.Error("one that has written commits")
	}
}

func TestAnErrorInTheServersPlaceDoesNotLoseTheBlock(t *testing.T) {
	c, l := new(None()), new(Loss)
	c.BeginBlock(Plain)
	if l.Raise(c, failure.NoStatement("a"), false) != nil || !l.FailedOnServer(c) {
		t.Errorf("it has %v at the status %c", l.Cause(), c.Status())
	}
}

func TestACopyOfAClientKeepsItsSavepoints(t *testing.T) {
	c, _ := lostBlock(false)
	before := *c
	if !c.FollowSavepoint(&effects.Statement{Kind: effects.Release, Name: "a"}) || c.Savepoint() != nil || before.Savepoint().Name != "a" {
		t.Errorf("it has %v, and its copy %v", c.Savepoint(), before.Savepoint())
	}
}
