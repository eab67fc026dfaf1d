package relay

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

// LookUp is for classes with OIDs, which the simulation's lack.
func (w *simulation) LookUp(login control.Login, _ func(*control.Role)) {
	w.t.Fatalf("%v was looked up", login)
}

// lookups is a simulation whose lookups the test answers.
type lookups struct {
	*simulation
	asked []func(*control.Role)
}

func (w *lookups) LookUp(_ control.Login, done func(*control.Role)) { w.asked = append(w.asked, done) }

func (w *lookups) Dial(b *Backend, node control.Node, who Identity) func() {
	w.later(func() {
		s, greeting := w.newServer(b, node.Name)
		greeting.RoleOID, greeting.DatabaseOID = who.Outset.RoleOID, who.Outset.DatabaseOID
		w.servers = append(w.servers, s)
		b.Connected(&s.pipe, greeting)
	})
	return func() {}
}

// Nothing that a backend tells reaches any session, until a lookup has cleared it.
func TestABackendServesOnlyIfNothingChangedAcrossItsLogin(t *testing.T) {
	before := control.Outset{RoleOID: 10, DatabaseOID: 5, Version: 1, Edits: control.Edits{Before: 1, After: 1}}
	for name, change := range map[string]func(*control.Outset){
		"nothing":      func(*control.Outset) {},
		"the pages":    func(o *control.Outset) { o.Edits = control.Edits{Before: 2, After: 2} },
		"the rows":     func(o *control.Outset) { o.Rows++ },
		"the database": func(o *control.Outset) { o.Version++ },
	} {
		w := &lookups{simulation: newSimulation(t, 1, 2)}
		w.relay.world = w
		s := w.relay.NewSession(&Client{})
		s.Start(&pipe{}, Identity{User: "u", Database: "d", Outset: before})
		run := func() {
			for range 200 {
				w.turn(1)
			}
		}
		answer := func(o control.Outset) {
			asked := w.asked
			w.asked = nil
			for _, done := range asked {
				done(&control.Role{Outset: o})
			}
			run()
		}
		run()
		w.want(name+": greeted before the lookup", s.told != nil, false)
		after := before
		change(&after)
		answer(after)
		w.want(name+": greeted by the first backend", s.told != nil, name == "nothing")
		answer(after)
		w.want(name+": greeted in the end", s.told != nil, true)
	}
}

func TestAPlanOutranksWhatItCanAndNamesTheRest(t *testing.T) {
	analyzer, err := effects.NewAnalyzer(testCatalog)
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
		class := class{db: databaseWith(analyzer)}
		class.Outset.Defaults, class.logins.latest.Defaults = c.was, c.now
		p := class.planLogin()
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
		if got := parseTimeout(value); got != want {
			t.Errorf("%q is %v, want %v", value, got, want)
		}
	}
}
