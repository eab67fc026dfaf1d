package exposure

import (
	"strconv"
	"testing"

	"holdfast/internal/shared/control"
)

func TestARequestIsOnlyReplacedByAWiderOne(t *testing.T) {
	var a Attempt[int]
	first, _ := a.Need(1, control.Exposure{Skips: control.Seen})
	if e, isNew := a.Need(1, control.Exposure{}); isNew || e != first {
		t.Error("a narrower one is asked for")
	}
	if e, isNew := a.Need(1, control.Exposure{Sends: true}); !isNew || !a.Has(e) || !a.Has(first) {
		t.Error("one that sends must stand beside it")
	}
	if e, isNew := a.Need(2, control.Exposure{}); !isNew || e.Kind().Skips != control.Never || a.Has(first) {
		t.Error("another backend needs its own")
	}
}

func TestTheAgentIsToldThatItIsOverOnlyIfThatIsKnown(t *testing.T) {
	for _, c := range []struct {
		used    bool
		backend Backend
		want    string
	}{
		{true, Seated, ""}, {true, Working, ""}, {true, Free, "true"}, {true, Closing, "false"},
		{false, Seated, ""}, {false, Working, "true"}, {false, Closing, "true"},
	} {
		told := ""
		e, _ := new(Attempt[int]).Need(1, control.Exposure{})
		if e.Sent(func(over bool) { told = strconv.FormatBool(over) }); c.used {
			e.Grant()
		}
		if e.Use() != c.used || e.End(c.backend) != (c.want != "") || told != c.want {
			t.Errorf("%+v: the agent is told %q", c, told)
		}
	}
}
