package relay

import (
	"reflect"
	"strings"
	"time"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// A change of the schema is announced to the fleet before it can commit, and its client is answered once
// every proxy has the result. An announcement that is not renewed runs out, and the agent then looks for itself.

const renewEvery = control.AnnouncementLife / 5

var sqlChanged = session.Own(probe.Changed)

// schemaChange is what an attempt does to the schema.
type schemaChange struct {
	changes      effects.Changes
	untold       bool // code that is not understood may change more
	besideWrites bool // other statements write or run code, and may set off what it defines
	asked        bool // the backend, which objects those are
	announcement *announcement
	publishing   bool // it is over, and its client waits for the fleet to know
}

type announcement struct {
	control.SchemaChange
	s       *Session
	sentAt  time.Duration
	sending bool
	known   control.SchemaChange // to every proxy,
	epoch   uint64               // in this epoch
}

func (c *schemaChange) add(st *effects.Statement) {
	c.besideWrites = c.besideWrites || st.RunsCode || st.Kind == effects.Execute || st.Flags&(effects.Writes|effects.Schema) == effects.Writes
	if st.Flags&effects.Schema == 0 {
		return
	}
	if c.asked, c.untold = false, c.untold || st.Untold(); st.Changes != nil {
		c.changes = c.changes.Add(*st.Changes)
	}
}

// mayChangeSchema comes ahead of statements. One that may commit by itself is announced before it starts. So is
// one that alters an object, though as Early: whatever queues behind its locks runs the new definition, and
// cannot be given a setting once it has been sent.
func (s *Session) mayChangeSchema(stmts []effects.Statement) bool {
	w, commits, alters := s.w, false, false
	for i := range stmts {
		w.schema.add(&stmts[i])
		commits = commits || stmts[i].Flags&effects.OwnTransaction != 0 && (!w.inBlock() || stmts[i].ShowsText && stmts[i].Flags&effects.Unparsed != 0)
		alters = alters || stmts[i].Flags&effects.Schema != 0 && !w.recovered && s.class.db.analyzer.Alters(stmts[i].Changes)
	}
	return !commits && !alters || s.announced(!commits && !w.commit.ByItself())
}

// mayCommitSchema comes ahead of a commit. The statements finish first, since they can take hours.
func (s *Session) mayCommitSchema() bool {
	w := s.w
	c := &w.schema
	if w.flags&effects.Schema == 0 || c.changes.Empty() && !c.untold || w.commit.ByItself() || w.erred || w.commit.Failed() {
		return true
	}
	if (c.changes.All || c.untold) && !c.asked && s.class.db.analyzer.TellsChanges() {
		c.asked = true
		s.run(sqlChanged, exchange.Closing).reads = exchange.ChangedNames // or every statement would be in doubt
	}
	return s.caughtUp() && s.announced(false)
}

// gotNames takes the backend's own word for what the transaction has changed.
func (c *schemaChange) gotNames(names []byte) {
	c.untold, c.changes = false, effects.Changes{All: names == nil}
	if len(names) > 0 {
		c.changes = c.changes.Add(effects.Changes{Names: strings.Split(string(names), "\n")})
	}
}

// announced reports whether every proxy knows of the attempt's changes, and else parks the session.
func (s *Session) announced(early bool) bool {
	r, c := s.r, &s.w.schema
	if c.changes.Empty() {
		return true
	}
	if c.announcement == nil {
		r.serial++
		c.announcement = &announcement{s: s, SchemaChange: control.SchemaChange{Database: s.class.db.name, ID: string(r.appendSecret(nil, r.serial))}}
		r.announcements = append(r.announcements, c.announcement)
	}
	a := c.announcement
	a.Changes, a.Early = c.changes, early
	if a.epoch == r.view.Epoch && reflect.DeepEqual(a.known, a.SchemaChange) {
		return true
	}
	r.announce(a)
	s.waitAtGate()
	return false
}

func (r *Relay) announce(a *announcement) {
	if a.sending || !r.serving() {
		return
	}
	change, epoch := a.SchemaChange, r.view.Epoch
	a.sending, a.sentAt = true, r.now
	r.world.Announce(change, func(err error) {
		if r.now, a.sending = r.world.Now(), false; err != nil {
			r.log.Warn("cannot announce a schema change", "error", err)
			return
		}
		a.known, a.epoch = change, epoch
		r.openGate()
	})
}

func (r *Relay) renewAnnouncements() {
	kept := r.announcements[:0]
	for _, a := range r.announcements {
		if w := a.s.w; w == nil || w.schema.announcement != a {
			continue
		}
		if kept = append(kept, a); r.now-a.sentAt >= renewEvery {
			r.announce(a)
		}
	}
	clear(r.announcements[len(kept):])
	r.announcements = kept
}

// publishedSchema reports whether every proxy has what a transaction that is over did to the
// schema, so that none judges this client's next statement without it. If not, acknowledge runs again when they have.
func (s *Session) publishedSchema() bool {
	r, w := s.r, s.w
	c := w.schema
	if c.announcement == nil && (w.flags&effects.Schema == 0 || w.commit.Failed() && !w.commit.ByItself() || c.asked && c.changes.Empty()) {
		return true
	}
	change := control.SchemaChange{Database: s.class.db.name, Changes: c.changes, Over: true}
	if change.Changes.All = change.Changes.All || c.untold; c.announcement != nil {
		change.ID = c.announcement.ID
	}
	w.flags, w.schema = w.flags&^effects.Schema, schemaChange{}
	var waiting waiter
	undone := w.commit.Failed() && w.commit.LeftNothing()
	if !undone { // a rollback must not wait for a primary that is gone
		waiting, w.schema.publishing = s.park(forTask), true
	}
	r.world.Announce(change, func(err error) {
		if r.now = r.world.Now(); err != nil {
			r.log.Warn("cannot announce a schema change", "error", err)
		}
		if !undone && waiting.valid() {
			s.acknowledge()
		}
	})
	return undone
}
