package placing

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/shared/effects"
)

// catalog has prepared statements that are quick reads, whatever their names.
type catalog struct{}

var read = &effects.Query{Statements: []effects.Statement{{Kind: effects.Plain}}}

func (catalog) Parsed(_, _ []byte) *effects.Query      { return nil }
func (catalog) Prepared([]byte) (*effects.Query, bool) { return read, true }
func (catalog) Quick(*effects.Query) bool              { return true }

func encode(messages ...pgproto3.FrontendMessage) (input []byte) {
	for _, m := range messages {
		input, _ = m.Encode(input)
	}
	return input
}

func TestWhatEachReasonRulesOut(t *testing.T) {
	one := encode(&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{})
	for name, c := range map[string]struct {
		why                                    Reason
		onlyReads, read, short, train, replica bool
	}{
		"nothing":   {0, true, true, true, true, true},
		"late":      {ReplicasLate, true, true, true, false, false},
		"failed":    {FailedBeside, true, true, false, false, false},
		"unfit":     {Unfit, true, true, false, false, true},
		"may write": {MayWrite, true, false, false, false, true},
		"misjudged": {Misjudged, false, false, false, false, true},
	} {
		var plan Plan
		var train Train
		var avoid Avoidance
		avoid.Note(c.why)
		done := plan.Survey(catalog{}, &Request{First: read, Input: slices.Concat(one, one), MayBeRead: true, MayFormTrain: true, StackDepth: 4}, &avoid, &train)
		if !done || plan.OnlyReads() != c.onlyReads || plan.Read() != c.read || plan.Short() != c.short || train.Planned() != c.train || avoid.Replicas() == c.replica {
			t.Errorf("%s: the plan is %+v with %+v", name, plan, train)
		}
	}
}

func TestASurveyTrustsNothingThatItHasNotSeen(t *testing.T) {
	var plan Plan
	survey := func(messages ...pgproto3.FrontendMessage) bool {
		return plan.Survey(catalog{}, &Request{Input: encode(messages...), MayBeRead: true}, &Avoidance{}, &Train{})
	}
	if survey(&pgproto3.Parse{Query: "select 1"}, &pgproto3.Sync{}) || plan.Surveyed() {
		t.Error("it has not waited for an analysis")
	}
	if !survey(&pgproto3.Bind{}, &pgproto3.Execute{}) || plan.Read() {
		t.Error("a batch without its Sync is taken for a read")
	}
}

func TestOnlyTheReplicasAreTriedAgainInANewEpoch(t *testing.T) {
	var a Avoidance
	a.Note(FailedBeside | MayWrite)
	if a.NewEpoch(); a.Replicas() || !a.Stacks() || !a.Distrusted() {
		t.Errorf("it has %+v", a)
	}
}

func TestAReadIsStackedUntilItsSecondEviction(t *testing.T) {
	var a Avoidance
	if a.Evicted(7); a.Stacks() || a.TicketOr(9) != 7 {
		t.Errorf("after the first it has %+v", a)
	}
	a.Evicted(7)
	if a.NextRequest(); !a.Stacks() || a.TicketOr(9) != 9 {
		t.Errorf("after the second it has %+v", a)
	}
}
