package login

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

func TestAPlanOutranksWhatItCanAndNamesTheRest(t *testing.T) {
	analyzer, err := effects.NewAnalyzer(effects.BuildCatalog(nil, nil, nil))
	testkit.Must(t, err)
	plain := func(name, value string) control.Default {
		return control.Default{Name: name, Value: []byte(value), Without: []byte("server's"), HasWithout: true}
	}
	custom := func(name, value string) control.Default {
		return control.Default{Name: name, Value: []byte(value), Custom: true}
	}
	privileged := func(name string) control.Default {
		return control.Default{Name: name, Value: []byte("x"), HasWithout: true, Privileged: true}
	}
	type list = []control.Default
	for _, c := range []struct {
		was, now       list
		packet, unlike []string
		impossible     bool
	}{
		{was: list{plain("a", "1"), privileged("b")}, now: list{plain("a", "1"), privileged("b")}},
		{was: list{plain("a", "1"), plain("b", "1")}, now: list{plain("a", "2"), plain("c", "1")}, packet: []string{"a=1", "b=1", "c=server's"}},
		{was: list{custom("app.a", "1")}, now: list{custom("app.b", "1")}, packet: []string{"app.a=1", "app.b="}, unlike: []string{"app.b"}},
		{now: list{privileged("log_statement")}, unlike: []string{"log_statement"}},
		{now: list{privileged("session_replication_role")}, impossible: true},
		{was: list{custom("of_a_module", "1")}, impossible: true},
	} {
		class := NewClass("", &control.Outset{Defaults: c.was})
		class.latest.Defaults = c.now
		p := class.Plan(analyzer)
		var packet []string
		for name, value := range p.packet.All() {
			packet = append(packet, name+"="+value)
		}
		if !slices.Equal(packet, c.packet) || !slices.Equal(p.unlike, c.unlike) || (p.obstacle != "") != c.impossible {
			t.Errorf("from %v to %v the plan is %q, unlike in %q, with the obstacle %q", c.was, c.now, packet, p.unlike, p.obstacle)
		}
	}
}

func TestTimeoutsAreReadAsTheServerReadsThem(t *testing.T) {
	const ms = time.Millisecond
	for value, want := range map[string]time.Duration{
		"": 0, "0": 0, "250": 250 * ms, "0x10": 16 * ms, " 1.5 s ": 1500 * ms, "2500us": 3 * ms, "1e3": time.Second, "2min": 2 * time.Minute, "1d": 24 * time.Hour, "soon": 0,
	} {
		if got := ParseTimeout(value); got != want {
			t.Errorf("%q is %v, want %v", value, got, want)
		}
	}
}
