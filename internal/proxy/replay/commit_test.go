package replay

import (
	"strings"
	"testing"
)

// events is everything that can happen to a commit.
var events = []struct {
	name string
	do   func(*Commit)
}{
	{"outside", func(c *Commit) { c.Run(Risk{Reach: Outside}) }},
	{"itself", func(c *Commit) { c.Run(Risk{Reach: Itself}) }},
	{"cut-short", func(c *Commit) { c.Run(Risk{Barrier: true}) }},
	{"mark", func(c *Commit) { c.Mark(Marker{Token: 1}) }},
	{"end", (*Commit).End},
	{"rollback", (*Commit).RollBack},
	{"error", (*Commit).Fail},
	{"in-block", func(c *Commit) { c.InBlock(false) }},
	{"idle", (*Commit).Idle},
	{"barrier", (*Commit).Barrier},
	{"safe", (*Commit).Safe},
	{"skip", (*Commit).Skip},
	{"lose", (*Commit).Lose},
	{"found", func(c *Commit) { c.Judge(true) }},
	{"not-found", func(c *Commit) { c.Judge(false) }},
	{"give-up", (*Commit).GiveUp},
}

// The duties are stated on the history, so they share nothing with the phases.
func TestNoOrderOfEventsGivesAnAnswerWithoutItsProof(t *testing.T) {
	reached := map[Action]int{}
	var walk func(c Commit, history []string)
	walk = func(c Commit, history []string) {
		last := func(names ...string) int {
			for i := len(history) - 1; i >= 0; i-- {
				for _, name := range names {
					if history[i] == name {
						return i
					}
				}
			}
			return -1
		}
		action, wrong := c.Decide(Facts{ReplyKnown: true}), ""
		switch reached[action]++; {
		case action == Replay && last("outside", "itself") > last("skip"):
			wrong = "runs again what may have acted outside its transaction"
		case action == Replay && last("mark") > last("not-found", "in-block", "skip") && last("error", "rollback") < 0:
			wrong = "runs again a commit that nothing has shown to have failed"
		case action == Acknowledge && last("found") < 0 && (last("idle", "barrier") < 0 || last("safe") < 0):
			wrong = "acknowledges a commit that the quorum may lack"
		case action == Acknowledge && last("cut-short", "itself") > last("barrier", "found", "skip"):
			wrong = "acknowledges a commit that may not have waited"
		}
		if wrong != "" {
			t.Fatalf("%s: %s", strings.Join(history, " "), wrong)
		}
		for i := 0; i < len(events) && len(history) < 6 && c.Phase() != Unknown; i++ {
			next := c
			events[i].do(&next)
			walk(next, append(history, events[i].name))
		}
	}
	walk(Commit{}, nil)
	if reached[Replay] == 0 || reached[Acknowledge] == 0 || reached[ReportUnknown] == 0 {
		t.Errorf("the actions reached are %v", reached)
	}
}

func TestNothingLeadsOutOfUnknown(t *testing.T) {
	for _, e := range events {
		c := Commit{phase: Unknown, Marker: Marker{Token: 1}}
		if e.do(&c); c.Phase() != Unknown {
			t.Errorf("%s does", e.name)
		}
	}
}

func TestWhatAClientIsTold(t *testing.T) {
	for history, want := range map[string]Action{
		"lose":                               Replay,
		"end lose":                           Replay,
		"mark lose":                          ReportUnknown,
		"mark give-up":                       ReportUnknown,
		"mark lose give-up":                  ReportUnknown,
		"mark lose found":                    Acknowledge,
		"mark lose not-found":                Replay,
		"mark idle lose not-found":           Replay,
		"mark idle safe lose":                Acknowledge,
		"mark error idle lose":               Replay,
		"mark error in-block mark idle safe": Acknowledge,
		"mark cut-short idle safe lose":      ReportUnknown,
		"mark cut-short idle barrier safe":   Acknowledge,
		"outside lose":                       ReportUnknown,
		"outside mark lose found":            Acknowledge,
		"outside mark lose not-found":        ReportUnknown,
		"itself end idle safe lose":          ReportUnknown,
		"itself end error idle barrier safe": Acknowledge,
		"itself skip":                        Replay,
	} {
		var c Commit
		for name := range strings.FieldsSeq(history) {
			for _, e := range events {
				if e.name == name {
					e.do(&c)
				}
			}
		}
		if got := c.Decide(Facts{ReplyKnown: true}); got != want {
			t.Errorf("%s: got action %d, want %d", history, got, want)
		}
	}
}
