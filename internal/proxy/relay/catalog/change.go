package catalog

import (
	"reflect"
	"strings"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// A change of the schema is announced to the fleet before it can commit, and its client is answered once
// every proxy has the result. An announcement that is not renewed runs out, and the agent then looks for itself.

const renewEvery = control.AnnouncementLife / 5

// Change is what an attempt does to the schema.
type Change struct {
	changes      effects.Changes
	untold       bool                // code that is not understood may change more
	besideWrites bool                // other statements write or run code, and may set off what it defines
	asked        bool                // the backend, which objects those are
	askedPlaces  bool                // and in which schemas they are
	placed       map[string][]string // its answer
	expected     effects.Changes     // where the search path most likely leads, until then
	announcement *announcement
	publishing   bool // it is over, and its client waits for the fleet to know
}

type announcement struct {
	control.SchemaChange
	of      *Change
	sentAt  time.Duration
	sending bool
	known   control.SchemaChange // to every proxy,
	epoch   uint64               // in this epoch
}

// Add follows a statement that is about to be sent, or has run.
func (c *Change) Add(st *effects.Statement) {
	c.besideWrites = c.besideWrites || st.RunsCode || st.Kind == effects.Execute || st.Flags&(effects.Writes|effects.Schema) == effects.Writes
	if st.Flags&effects.Schema == 0 {
		return
	}
	c.askedPlaces, c.placed = false, nil
	if c.asked, c.untold = false, c.untold || st.Untold(); st.Changes != nil {
		c.changes = c.changes.Add(*st.Changes)
	}
}

// GotNames takes the backend's own word for what the transaction has changed.
func (c *Change) GotNames(names []byte) {
	c.untold, c.changes = false, effects.Changes{All: names == nil}
	if len(names) > 0 {
		c.changes = c.changes.Add(effects.Changes{Names: strings.Split(string(names), "\n")})
	}
}

// Expect follows Add for a statement that is about to be sent. It serves only an Early announcement.
func (c *Change) Expect(st *effects.Statement, uses *effects.Footprint) {
	if st.Changes != nil && st.Flags&effects.Schema != 0 && uses.Query != nil {
		c.expected = c.expected.Add(uses.Along(*st.Changes))
	}
}

// AsksPlaces returns, once, the argument with which the backend is to be asked for the objects' schemas, or their namesakes would be in doubt.
func (c *Change) AsksPlaces(db *Copy) []byte {
	if c.askedPlaces || c.untold || !db.analyzer.TellsChanges() || !db.analyzer.HasNamesakes(&c.changes) {
		return nil
	}
	c.askedPlaces = true
	return c.changes.PlacesArgument()
}

// GotPlaces takes its answer.
func (c *Change) GotPlaces(db *Copy, answer []byte) {
	c.placed = db.analyzer.Placed(c.changes, answer).In
}

// Affects reports whether q depends on what the statements are known to change.
func (c *Change) Affects(q *effects.Query) bool { return q.DependsOn(&c.changes) }

// Untold reports whether code that is not understood may change more.
func (c *Change) Untold() bool { return c.untold }

// Empty reports whether the statements change nothing that others could use.
func (c *Change) Empty() bool { return c.changes.Empty() && !c.untold }

// BesideWrites reports whether other statements write or run code, and may set off what it defines.
func (c *Change) BesideWrites() bool { return c.besideWrites }

// AsksNames reports, once, that the backend is to be asked which objects have changed, or every statement would be in doubt.
func (c *Change) AsksNames(db *Copy) bool {
	asks := (c.changes.All || c.untold) && !c.asked && db.analyzer.TellsChanges()
	c.asked = c.asked || asks
	return asks
}

// Announce reports whether every proxy knows of the changes. If not, Proxy.Announced follows when they may.
func (c *Change) Announce(db *Copy, early bool, newID func() string) (known bool) {
	all := db.all
	if c.changes.Empty() {
		return true
	}
	if c.announcement == nil {
		c.announcement = &announcement{of: c, SchemaChange: control.SchemaChange{Database: db.name, ID: newID()}}
		all.announcements = append(all.announcements, c.announcement)
	}
	a := c.announcement
	if a.Changes, a.Early = c.changes, early; early {
		a.Changes.In = c.expected.In
	} else {
		a.Changes.In = c.placed
	}
	if a.epoch == all.proxy.Epoch() && reflect.DeepEqual(a.known, a.SchemaChange) {
		return true
	}
	all.announce(a)
	return false
}

func (all *Copies) announce(a *announcement) {
	if a.sending || !all.serving() {
		return
	}
	change, epoch := a.SchemaChange, all.proxy.Epoch()
	a.sending, a.sentAt = true, all.proxy.Now()
	all.agent.Announce(change, func(err error) {
		all.proxy.ReadClock()
		if a.sending = false; err != nil {
			all.log.Warn("cannot announce a schema change", "error", err)
			return
		}
		a.known, a.epoch = change, epoch
		all.proxy.Announced()
	})
}

func (all *Copies) renewAnnouncements() {
	kept := all.announcements[:0]
	for _, a := range all.announcements {
		if a.of.announcement != a {
			continue
		}
		if kept = append(kept, a); all.proxy.Now()-a.sentAt >= renewEvery {
			all.announce(a)
		}
	}
	clear(all.announcements[len(kept):])
	all.announcements = kept
}

// OwesEnd reports whether the fleet must hear that the transaction is over. stands says that it may have changed the schema for good.
func (c *Change) OwesEnd(stands bool) bool {
	return c.announcement != nil || stands && (!c.asked || !c.changes.Empty())
}

// End forgets the changes, and returns what is to be published of them.
func (c *Change) End() control.SchemaChange {
	change := control.SchemaChange{Changes: c.changes}
	change.Changes.In = c.placed
	if change.Changes.All = change.Changes.All || c.untold; c.announcement != nil {
		change.ID = c.announcement.ID
	}
	*c = Change{}
	return change
}

// AwaitFleet says that the transaction's client waits for something to be published.
func (c *Change) AwaitFleet() { c.publishing = true }

// FleetKnows ends that.
func (c *Change) FleetKnows() { c.publishing = false }

// Publishing reports whether it is waiting.
func (c *Change) Publishing() bool { return c.publishing }

// Publish tells the fleet of a change that is over, or of a setval. done follows when every proxy has it, or that has failed.
func (db *Copy) Publish(change control.SchemaChange, done func()) {
	change.Database, change.Over = db.name, true
	db.all.agent.Announce(change, func(err error) {
		if db.all.proxy.ReadClock(); err != nil {
			db.all.log.Warn("cannot announce a schema change", "error", err, "setval", change.Setval)
		}
		done()
	})
}
