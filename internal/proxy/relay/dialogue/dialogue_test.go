package dialogue

import (
	"testing"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/wire"
)

func TestARequestThatHasCommittedIsNeverToldThatNothingTookEffect(t *testing.T) {
	var q Request
	if q.Begin(); q.Word(failure.NoPrimary) != failure.NoPrimary {
		t.Error("the error is changed before any commit")
	}
	if q.TakeEffect(); q.Word(failure.NoPrimary).Code != failure.CodeOutcomeUnknown || q.Word(failure.FailedBlock) != failure.FailedBlock {
		t.Errorf("it is told %v and %v", q.Word(failure.NoPrimary), q.Word(failure.FailedBlock))
	}
	if q.End(); q.Word(failure.NoPrimary) != failure.NoPrimary {
		t.Error("the next request has the last one's commit")
	}
}

func TestOnlyAShortRequestWithNoReplyIsReadAgain(t *testing.T) {
	for _, c := range []struct {
		size           int
		replied, again bool
	}{{10, false, true}, {10, true, false}, {LongestReread + 1, false, false}} {
		var u Unanswered
		at, first := Start(), Start()
		at.BeginBlock(block.Plain)
		at.Consume(5)
		u.OwedNothing(&at)
		if at.Consume(c.size); c.replied {
			u.Replied()
		}
		at.FailBlock()
		back, owed := u.AfterLoss(at, true, &first, nil, false)
		if again := back.Pos() == 5 && back.Status() == wire.InBlock; again != c.again || owed == c.again {
			t.Errorf("%+v: it stands at %d with %c, owed %v", c, back.Pos(), back.Status(), owed)
		}
	}
}
