package relay

import (
	"testing"

	"holdfast/internal/shared/control"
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
