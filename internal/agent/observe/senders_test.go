package observe

import (
	"slices"
	"strings"
	"testing"

	"holdfast/internal/shared/control"
)

func sendersOf(names ...string) *senders {
	var nodes []Node
	for _, name := range names {
		nodes = append(nodes, Node{Node: control.Node{Name: name}})
	}
	return newSenders(nodes)
}

func TestOnlyAProvedSenderCountsBeyondItsMembersWord(t *testing.T) {
	s := sendersOf("a", "b")
	s.note(0, testimony{name: "a", flushed: 5, replayed: 4, sender: 7})
	for _, step := range []struct {
		sender            uint32
		flushed, replayed control.LSN
		asked             int
	}{{7, 9, 8, 0}, {8, 5, 4, 1}, {7, 5, 4, 1}} { // the last has the process id of one that had gone
		got := s.limit(control.Positions{Rule: "a", Standbys: []control.Standby{
			{Name: "a", Sender: step.sender, Flushed: 9, Replayed: 8}, {Name: "barman", Sender: 1, Flushed: 9, Replayed: 9},
		}})
		if !slices.Equal(got, []control.Standby{{Name: "a", Sender: step.sender, Flushed: step.flushed, Replayed: step.replayed}}) || len(s.ask[0]) != step.asked {
			t.Errorf("at %+v, the standbys are %+v and %d questions wait", step, got, len(s.ask[0]))
		}
	}
}

func TestAStandbyThatCannotCountIsExplained(t *testing.T) {
	s := sendersOf("a", "b", "c", "d")
	s.note(0, testimony{name: "a"})
	s.note(1, testimony{trouble: "no pg_hba.conf entry"})
	s.note(2, testimony{name: "d"})
	for rule, want := range map[string]string{"a": "", "*": "", "2 (a,b)": "no pg_hba.conf entry", "d": "streams as d", "e": "no [[node]]"} {
		if got := s.holdup(rule); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%s: got %q, want %q", rule, got, want)
		}
	}
}
