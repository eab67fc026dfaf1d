package relay

import (
	"time"
	"unsafe"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/cancels"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/judgement"
	"holdfast/internal/proxy/relay/leftover"
	"holdfast/internal/proxy/relay/reported"
	"holdfast/internal/proxy/relay/ruling"
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// This file gathers what a session's checkpoint is to hold. Package takeover stores it, and resume.go carries on from there.

// Keepable is a Link that can outlive the process.
type Keepable = takeover.Keepable

// keeping is the relay's part.
type keeping struct {
	arena   *checkpoint.Arena // nil if no session is kept
	logins  takeover.Logins[loginKey]
	scratch []byte
	retryAt time.Duration // see keepAgain
	early   cancels.Early

	origin   time.Time // of World.Now, by World.Clock
	originAt time.Duration
}

// keptClocks spares each checkpoint the reading of both clocks. It stands at the relay's last tick.
type keptClocks Relay

func (c *keptClocks) Now() time.Duration { return c.now }

func (c *keptClocks) Clock() time.Time {
	k := &c.keeping
	if c.now-k.originAt >= sweepEvery || k.origin.IsZero() {
		k.origin, k.originAt = c.world.Clock().Add(-c.world.Now()).Round(0), c.now
	}
	return k.origin.Add(c.now)
}

// Login is what the sessions of a class have in common.
type Login = takeover.Login

// kept is a session's part.
type kept = takeover.Kept[loginKey, *Backend]

// loginKey gives a class another note in another cluster, so that no checkpoint from the former passes for a later one.
type loginKey struct {
	*class
	cluster *takeover.Cluster
}

// KeepIn has sessions kept from now on. encode gives what Inherit's decode takes.
func (r *Relay) KeepIn(arena *checkpoint.Arena, encode func(Login) []byte) {
	stamp := func(c loginKey) (takeover.Stamp, bool) {
		return takeover.Stamp{Credentials: c.Credentials, SnapshotDefault: c.snapshotDefault, Cluster: c.cluster.Name()}, c.sessions != 0 && c.cluster == r.cluster
	}
	r.keeping = keeping{arena: arena, logins: takeover.NewLogins(arena, stamp, func(c loginKey) []byte {
		return encode(Login{Who: c.Identity, SnapshotDefault: c.snapshotDefault, Cluster: c.cluster.Name()})
	})}
}

// SaveLogins brings the classes' notes up to date. It is told of credentials that have changed within.
func (r *Relay) SaveLogins(changed any) { r.keeping.logins.Save(changed) }

// startKeeping is for a session that has been greeted, and is between transactions.
func (s *Session) startKeeping() {
	r := s.r
	link, able := s.client.Link().(Keepable)
	if !able || r.keeping.arena == nil {
		return
	}
	if slot := link.Keep(); slot != nil {
		s.kept = takeover.Keep[loginKey, *Backend](link, slot, s.key, s.address, s.encryption, r.world.Clock().Add(s.since-r.now))
		s.saveValues()
	}
}

// between reports whether no backend has, or has had, anything of a transaction that the client knows of.
func (w *work) between() bool { return w == nil || !w.started && !w.journal.Verifying() }

// saveStatements comes before their changes are forgotten.
func (s *Session) saveStatements() {
	if k := s.kept; k != nil {
		if s.w.between() {
			s.saveValues()
		} else {
			k.SaveTold(s.told, &s.statements, s.statements.Mark(), s.r.cfg.MaxMemory)
		}
		k.ChangesForgotten()
	}
}

// saveTold keeps the changes to the statements that the client knows of, within a transaction.
func (s *Session) saveTold() {
	if s.kept != nil {
		s.kept.SaveTold(s.told, &s.statements, s.w.out.Told, s.r.cfg.MaxMemory)
	}
}

// keepAgain gives an idle session another slot, if there was no room for what it did in the last.
func (s *Session) keepAgain() {
	if r := s.r; s.kept != nil && !s.kept.Holds() && r.now >= r.keeping.retryAt {
		if s.startKeeping(); !s.kept.Holds() {
			r.keeping.retryAt = r.now + time.Second
		}
	}
}

func (s *Session) saveValues() {
	standing := s.told
	if s.w != nil && s.w.params != nil {
		standing = s.w.params
	}
	s.kept.SaveValues(&session.Values{
		Startup: &s.startup, Settings: &s.settings, Greeted: s.greeted, Told: s.told, Standing: standing, Statements: &s.statements, Sequences: s.sequences, Unknown: s.unknown,
	}, s.r.cfg.MaxMemory)
}

// Checkpoint appends what a successor needs besides the slot's tapes, or nothing if the session has ended.
func (s *Session) Checkpoint(record []byte) []byte {
	k := s.kept
	if k == nil || s.closed {
		return record
	}
	var p takeover.Progress
	w := s.w
	switch {
	case k.Heir().Waits():
		k.PassOn(&p, new(s.waitSoFar()), len(w.journal.In), w.cancelled(), &s.statements)
	case w.between():
		s.saveValues()
		s.noteProgress(&p)
	default:
		s.saveTold()
		s.noteProgress(&p)
	}
	var in []byte
	if w != nil {
		in = w.journal.In
	}
	k.NoteIdleness(&p, s.readyAt, !s.request.UnderWay() && (w == nil || len(w.unread()) == 0), (*keptClocks)(s.r))
	k.SaveInput(&p, in)
	k.BelongsTo(loginKey{s.class, s.r.cluster}, &s.r.keeping.logins)
	head := takeover.Head{Inherited: s.inherited, Unheard: s.unheard}
	if v := &s.r.visibility; !v.ShowsEnough(&s.seen) {
		head.Seen, head.Primary = v.Seen(&s.seen), v.Primary()
	}
	return k.Append(record, &head, &p)
}

// Unfinished reports whether a successor would have something to carry out, though the client has hung up.
func (s *Session) Unfinished() bool {
	return !s.closed && (s.w != nil && s.told != nil && s.w.mayYetCommit() || s.kept.Heir().Waits() && s.kept.Heir().Restarts)
}

// NeedsInput reports whether the session can do no more without its client.
func (s *Session) NeedsInput() bool { return s.w == nil || s.w.wait == flow.ForInput }

func (s *Session) noteProgress(p *takeover.Progress) {
	w := s.w
	p.MidRequest, p.PartlyDone, p.Torn, p.Cut, p.Doom = s.request.UnderWay(), s.request.PartlyDone(), s.client.Torn(), s.toDrop > 0, s.doom.Cause()
	if p.Doom == nil {
		p.Doom = s.heldByProcess()
	}
	if w == nil {
		s.kept.Idle()
		return
	}
	if h := s.kept.Heir(); h != nil && s.readyAt == 0 {
		p.Crashes, p.Reruns = h.Crashes, h.Reruns
	}
	p.Active, p.Cut, p.Lost, p.Untold, p.FailedBefore = true, p.Cut || w.oversized != nil, w.lost.Cause(), w.lost.Untold(), w.lost.FailedBefore()
	p.Ran, p.Cancelled = !w.between(), w.cancelled()
	p.Computed, p.ForgotDraws = w.doubts.Computed(), w.forgotDraws
	s.kept.NoteTimes(&p.Times, new(s.waitSoFar()), w.HasBlock(), w.blockAt)
	history := w.history
	history.NoteMade(w.doubts.MadeSoFar())
	if history.Save(p, &w.delta, w.snapshot); w.doubts.NewList() != "" {
		p.MayMake = append(p.MayMake, w.doubts.NewList())
	}

	live, start, portals := &w.cursor, &w.cursor, &w.portals
	if p.Ran {
		known := *w.frozen.Place()
		if p.Owed = w.frozen.Owed(); w.wait != flow.ForVerdict { // by then the attempt is frozen, and its phase no longer says what was sent
			known, p.Owed = w.clientsPlace()
		}
		known, p.Owed = w.placeAfterLoss(known, p.Owed)
		live, start, portals = &known, &w.checkpoint, &w.startPortal
	}
	restarts := (portals.Empty() || portals.Unnamed().Done()) && (!p.Ran || !w.journal.Told() && w.basis.Bar(w.asRun()) == "")
	p.NotePlaces(live, start, len(w.journal.In), restarts)
	if w.started {
		s.noteOutcome(&p.End, live)
	}
}

// waitSoFar is for the checkpoint to say how long the request has waited.
func (s *Session) waitSoFar() takeover.Wait {
	r, w := s.r, s.w
	gated, queued := w.wait == flow.ForPrimary, w.wait == flow.ForBackend || w.wait == flow.ForPin || w.wait == flow.ForHub
	paused := (gated || queued) && r.isPaused(s.class.db)
	return takeover.Wait{Request: s.timing(), Clocks: (*keptClocks)(r), HasBackend: s.backend != nil, Gated: gated && !paused, Queued: queued && !paused}
}

// heldByProcess names state of the session's that no successor can have, if there is any.
func (s *Session) heldByProcess() *wire.Error {
	switch w := s.w; {
	case s.pin != 0:
		return leftover.Lost(s.pin)
	case s.listening.Any():
		return leftover.Lost(session.Channels)
	case s.unjudged != nil:
		return judgement.ErrLeftState
	case s.cursors.Any():
		return leftover.Lost(session.HeldCursors)
	case s.locks.Claim() != nil, s.locks.OwesUnlock(), s.locks.CountedOn():
		return leftover.Lost(session.AdvisoryLocks)
	case w == nil:
	case w.doubts.Opaque():
		return leftover.Lost(session.Unnamed)
	default:
		return w.lostOutOfSight(false)
	}
	return nil
}

func (s *Session) noteOutcome(o *takeover.End, live *cursor) {
	r, w, k, b := s.r, s.w, s.kept, s.kept.Backend()
	c := &w.commit
	o.Note(c, takeover.Ending{
		Sent: b != nil, MayHaveWritten: b != nil && !b.replica && s.w.mayHaveWrittenUnmarked(s.class.db), MayLock: b != nil && !b.replica && !w.plan.Read() && w.released == nil,
		Closed: w.closedBy != nil, ActsOutside: w.flags&effects.Outside != 0, Showable: !w.out.Unproven() && (!w.draws.MayShow() || w.out.Len() == 0),
		ReplyWhole: w.flight.Asked() == 0 && !w.mayLackNotices() && !w.erred && w.refused == nil && w.out.Len() <= takeover.MaxReply && !live.Script.Unfinished() && (w.closedBy == nil || !w.closedBy.Chain) && k.HasValues(),
	})
	o.OnlyRead = s.listenerOnlyRead()
	if o.MayCommit() || o.Locking {
		o.Doubt = control.Doubt{Backend: b.id, From: c.From}
	}
	if o.MayCommit() {
		o.DoomIfCommitted = s.lostIfCommitted(o.Replied)
	}
	if s.w.noteSchemaDebts(s.class.db, o); o.Marked {
		token := s.token()
		o.Doubt.Token = unsafe.String(&token[0], len(token)) // it is encoded at once
	}
	if o.Marked && w.delta.Any(session.Outlasting) {
		o.Parameters = reported.IfCommitted(&w.delta, w.initial, s.greeted, s.told).AppendChanges(nil, w.initial)
	}
	if !o.Replied {
		return
	}
	reply := append(r.keeping.scratch[:0], w.out.Bytes()...)
	if w.closedBy != nil {
		reply = wire.AppendText(reply, wire.CommandComplete, block.Tag(!o.RolledBack))
	}
	r.keeping.scratch = k.AppendUntold(reply, &s.statements, w.out.Told)
	o.Reply, o.Statements = r.keeping.scratch[:len(reply)], r.keeping.scratch[len(reply):]
}

// lostIfCommitted is lostState for a successor.
func (s *Session) lostIfCommitted(replied bool) *wire.Error {
	w := s.w
	switch lost := s.stakes(true).ForSuccessor(&w.delta, w.holdings.cursor != nil); {
	case lost != nil:
		return lost
	case !replied && s.statements.ChangedBySQL(w.out.Told):
		return ruling.ErrStatementsLost
	case w.judgement.InDoubt(s.class.db.Copy): // last, since a successor may lift it
		return judgement.ErrLeftState
	}
	return nil
}

// touchCommits follows news of the catalog, which bears on the checkpoints of commits that are under way.
func (r *Relay) touchCommits() {
	for _, s := range r.active {
		if s.w.commit.Token != 0 || s.w.history.Unmarked() {
			s.kept.Touch()
		}
	}
}

// Pauses lists what Pause has been given, in order.
func (r *Relay) Pauses() []string { return r.orders.Pauses() }
