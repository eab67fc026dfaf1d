package relay

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/expiry"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

func TestASuccessorKnowsThatNamesWereComputed(t *testing.T) {
	w, c := sendInBlock(t, simpleQuery(insertRow))
	w.want("the write", c.answer(), "")
	c.s.w.doubts.Inherit([]string{"app."})
	c.checkpoint()
	c.inherit()
	c.inherit()
	w.want("the commit", c.query("commit"), failure.CodeSerialization)
	w.want("it may have made one", c.s.unknown.MayHaveComputed("app.x"), true)
}

func TestASuccessorDoesNotRepeatAReadThatMayHaveRunANewDefinition(t *testing.T) {
	for _, request := range [][]byte{simpleQuery(readCount), runs(readCount)} {
		w := newSimulation(t, 1, 2)
		c := w.newClient().keep()
		w.relay.cfg.ReplicaReads = false
		c.knows(readCount)
		c.s.Receive(request)
		w.playUntil(func() bool { return c.s.w.history.Unmarked() })
		db := c.s.class.db
		c.s.w.judgement.Relied()[0].Replace(db.Analyzer().Analyze([]byte("select f()"), effects.Lexing{}), db.Analyzer())
		*db.Changing() = effects.Changes{All: true}
		c.checkpoint()
		*db.Changing() = effects.Changes{}
		c.inherit()
		w.want("the answer", c.answer(), failure.CodeOutcomeUnknown)
	}
}

func TestASuccessorDoesNotRepeatWhatTurnsOutToActOutside(t *testing.T) {
	const text = "select f()"
	for _, request := range [][]byte{simpleQuery(text), runs(text)} {
		w := newSimulation(t, 1, 2)
		c := w.newClient().keep()
		w.relay.cfg.ReplicaReads = false
		c.knows(text)
		c.s.Receive(request)
		w.playUntil(func() bool { return c.s.w.commit.Ending() })
		c.checkpoint()
		redefined, err := effects.NewAnalyzer(effects.BuildCatalog(nil, nil, []effects.Function{{Name: "f", Flags: usersCode | effects.Outside}}))
		testkit.Must(t, err)
		c.s.class.db.StandIn(redefined)
		w.servers = nil
		c.inherit()
		w.want("the answer", c.answer(), failure.CodeOutcomeUnknown)
	}
}

func TestAMarkerDoesNotClearWhatMayHaveCommittedByItself(t *testing.T) {
	w, c := sendInBlock(t, simpleQuery(insertRow))
	w.want("the write", c.answer(), "")
	c.s.Receive(simpleQuery("commit"))
	w.playUntil(func() bool { return c.s.w.commit.Token != 0 })
	c.s.w.commit.Run(replay.Risk{Reach: replay.Itself})
	c.s.w.doubts.SetsBlindly()
	w.servers = nil
	c.checkpoint()
	c.inherit()
	w.want("the answer", c.answer(), failure.CodeOutcomeUnknown)
	w.wait(2 * expiry.DoomDelay)
	w.want("its state is named as lost", c.s.closed, true)
}

func TestASuccessorRefusesWithinTheLimitIfItStillCan(t *testing.T) {
	w, c := sendInBlock(t, simpleQuery(insertRow))
	hold := w.relay.cfg.Hold
	w.crash()
	w.now += hold
	c.inherit(func(in *takeover.Inherited) { in.Owed, in.WaitingSince = true, w.Clock().Add(-hold*95/100) })
	w.wait(hold * 4 / 100)
	w.want("it still waits", c.s.kept.Heir().Waits(), false)
}

func TestAClientGetsBackTheIdleTimeThatAHoldHasUsed(t *testing.T) {
	for idle, want := range map[time.Duration]string{time.Second: failure.CodeSerialization, 3 * time.Second: failure.CodeIdleInBlock} {
		w := newAsyncSimulation(t)
		c := w.newClient()
		c.query("begin; insert into t values (1)")
		w.quorumDelay = never
		w.wait(20 * time.Millisecond)
		c.s.Receive(simpleQuery("insert into t values (2)"))
		w.wait(2 * time.Second)
		w.quorumDelay = 1
		w.want("the held answer", c.answer(), "")
		s := w.servers[0]
		s.say(&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: failure.CodeIdleInBlock})
		s.flush()
		s.dead = true
		if w.wait(idle); !c.s.closed {
			c.s.Receive(simpleQuery("commit"))
		}
		w.wait(time.Second)
		w.want("after "+idle.String(), strings.Contains(c.link.answers(), want), true)
	}
}

func TestARequestIsCalledCommittedOnlyIfAllOfItRan(t *testing.T) {
	const block = "begin;" + insertRow + ";commit;"
	pieces := slices.Concat(extendedRun("begin"), extendedRun(insertRow), extendedRun("commit"))
	for _, workerDies := range []bool{false, true} {
		for i, test := range []struct {
			request []byte
			whole   bool
		}{
			{simpleQuery(insertRow), true}, {runs(insertRow), true}, {simpleQuery(block), true}, {slices.Concat(pieces, syncMessage), true},
			{simpleQuery(block + lockRow), false}, {slices.Concat(pieces, runs(lockRow)), false},
		} {
			w := newSimulation(t, 1, 2)
			c := w.newClient().keep()
			c.s.Receive(test.request)
			w.playUntil(func() bool { return c.s.w.commit.Token != 0 })
			c.s.w.triggers.Note(&effects.Statement{DefersNotices: true})
			c.checkpoint()
			server := w.servers[slices.IndexFunc(w.servers, func(s *server) bool { return s.backend == c.s.backend })]
			c.s.backend.link.Pause()
			w.playUntil(func() bool { return len(w.rows) > 0 })
			if workerDies {
				c.inherit()
			} else {
				w.cut(server)
			}
			w.wait(time.Second)
			want := map[bool]string{true: "It did commit", false: "the rest of it took no effect"}[test.whole]
			if !strings.Contains(string(c.link.out), want) {
				t.Errorf("request %d (the worker dies: %t) got %q", i, workerDies, c.link.out)
			}
		}
	}
}

func TestACommitWaitsToHearWhatFreeTextHasSet(t *testing.T) {
	w, c := sendInBlock(t, simpleQuery(insertRow))
	w.want("the write", c.answer(), "")
	link := c.s.backend.link
	c.s.w.doubts.RunsUnnoted()
	link.Pause()
	c.s.Receive(slices.Concat(extendedRun(insertRow), runs("commit")))
	w.wait(time.Second)
	w.want("the commit is sent before the answers have come", c.s.w.commit.Ending(), false)
	link.Resume()
	w.want("the commit", c.answer(), "")
}

func TestASuccessorKnowsThatSequencesWereDiscarded(t *testing.T) {
	const sequence = 1234
	w := newSimulation(t, 1, 2)
	c := w.newClient().keep()
	c.s.sequences.Set(sequence, "1")
	c.checkpoint()
	w.want("the block", c.query("begin;"+insertRow)+c.query("discard sequences"), "")
	c.checkpoint()
	c.inherit()
	w.want("it has the old value", c.s.sequences.Has(sequence), false)
}
