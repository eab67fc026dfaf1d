package relay

import (
	"maps"
	"slices"
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A session outlives its process by a checkpoint, which is written at the end of each turn in which it has
// done something, and before anything of that turn is sent. So a successor knows of every reply that the client
// can have had, and of every commit that a server can have had. resume.go carries on from there.
//
// The session's values are logged between transactions. Within one, only what its client has been told is.

// Limits on what a checkpoint holds. Past them a request fails where it could have been carried on.
const (
	maxKeptInput      = 4 << 20   // past this the session ends
	maxKeptQuery      = 256 << 10 // it is copied into each checkpoint
	maxKeptScript     = 16 << 10  // the same once some of its statements have run, since each of them means one
	maxKeptReply      = 64 << 10
	maxKeptSavepoints = 16
	// keptStatementsPart of the proxy's memory is the most for one session's statements. Past this it ends.
	keptStatementsPart = 256
)

// Keepable is a Link that can outlive the process.
type Keepable interface {
	// Keep returns a new slot, or nil. Session.Checkpoint is then called after input, output or Touch.
	Keep() *checkpoint.Slot
	Touch()
}

// keeping is the relay's part.
type keeping struct {
	arena   *checkpoint.Arena // nil if no session is kept
	encode  func(Login) []byte
	logins  map[*class]*keptLogin
	scratch []byte
	retryAt time.Duration // see keepAgain
	early   earlyCancels
}

// Login is what the sessions of a class have in common.
type Login struct {
	Who             Identity
	SnapshotDefault bool
}

type keptLogin struct {
	note            *checkpoint.Note
	credentials     any
	snapshotDefault bool
}

// kept is a session's part. A nil one does nothing.
type kept struct {
	link   Keepable
	slot   *checkpoint.Slot
	values session.Saver

	class    *class   // whose note is at login
	backend  *Backend // to which its transaction was last sent
	identity string   // the part of its records that never changes
	fresh    int32    // bytes of input since the last checkpoint
	logged   int32    // the mark in its statements up to which they are saved
	login    uint32
	// idleSince is when an earlier worker last answered it. It is zero once the client has sent more.
	idleSince time.Duration
	// tooLarge says that its statements are, so that its values are not saved.
	tooLarge bool

	heir *heir // if it has come from a process that died, until a request of its has been answered
}

// KeepIn has sessions kept from now on. encode gives what Inherit's decode takes.
func (r *Relay) KeepIn(arena *checkpoint.Arena, encode func(Login) []byte) {
	r.keeping = keeping{arena: arena, encode: encode, logins: map[*class]*keptLogin{}}
}

// SaveLogins brings the classes' notes up to date. It is told of credentials that have changed within.
func (r *Relay) SaveLogins(changed any) {
	for c, l := range r.keeping.logins {
		if c.sessions == 0 {
			l.note.Close()
			delete(r.keeping.logins, c)
		} else if l.credentials != c.Credentials || l.credentials == changed || l.snapshotDefault != c.snapshotDefault {
			l.credentials, l.snapshotDefault = c.Credentials, c.snapshotDefault
			l.note.Set(r.keeping.encode(Login{c.Identity, c.snapshotDefault}))
		}
	}
}

func (k *keeping) noteOf(c *class) uint32 {
	if k.logins[c] == nil {
		k.logins[c] = &keptLogin{k.arena.NewNote(k.encode(Login{c.Identity, c.snapshotDefault})), c.Credentials, c.snapshotDefault}
	}
	return k.logins[c].note.Cell()
}

// startKeeping is for a session that has been greeted, and is between transactions.
func (s *Session) startKeeping() {
	r := s.r
	link, able := s.client.Link().(Keepable)
	if !able || r.keeping.arena == nil {
		return
	}
	if slot := link.Keep(); slot != nil {
		identity := checkpoint.AppendBytes(checkpoint.AppendUint(checkpoint.AppendUint(slot.Scratch(), s.key.PID), s.key.Secret), s.address)
		s.kept = &kept{link: link, slot: slot, identity: string(checkpoint.AppendUint(identity, r.world.Clock().Add(s.since-r.now).UnixMicro()))}
		s.saveValues()
	}
}

func (k *kept) touch() {
	if k != nil {
		k.link.Touch()
	}
}

// received counts input.
func (k *kept) received(n int) {
	if k != nil {
		k.fresh, k.idleSince = k.fresh+int32(n), 0
	}
}

// sentTo follows a message to a backend.
func (k *kept) sentTo(b *Backend) {
	if k != nil {
		k.backend = b
		k.link.Touch()
	}
}

// setRunning says whether a crash from now on may be the fault of the session's request.
func (k *kept) setRunning(running bool) {
	if k != nil {
		k.slot.SetRunning(running)
		k.link.Touch()
	}
}

// revised follows a change to one of the session's statements itself.
func (s *Session) revised(st *session.Statement) {
	if s.kept != nil {
		s.kept.values.Revised(st, &s.statements)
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
			s.saveTold(s.statements.Mark())
		}
		k.logged = 0
	}
}

// valuesFit keeps one session from taking the shared memory of all, or the time that it takes to fill it.
func (s *Session) valuesFit() bool {
	if k := s.kept; !k.tooLarge && s.statements.Size() > s.r.cfg.MaxMemory/keptStatementsPart {
		k.tooLarge = true
		k.values.Drop(k.slot)
	}
	return !s.kept.tooLarge
}

// keepAgain gives an idle session another slot, if there was no room for what it did in the last.
func (s *Session) keepAgain() {
	if r := s.r; s.kept != nil && !s.kept.slot.Holds() && r.now >= r.keeping.retryAt {
		if s.startKeeping(); !s.kept.slot.Holds() {
			r.keeping.retryAt = r.now + time.Second
		}
	}
}

func (s *Session) saveValues() {
	k, standing := s.kept, s.told
	if s.w != nil && s.w.params != nil {
		standing = s.w.params
	}
	if k.backend = nil; standing == s.told && len(s.unknown) == 0 && k.values.Has(&s.startup, &s.settings, s.told, &s.statements, s.sequences) {
		return
	}
	if k.tooLarge = false; !s.valuesFit() {
		return
	}
	k.values.Save(k.slot, &session.Values{
		Startup: &s.startup, Settings: &s.settings, Greeted: s.greeted, Told: s.told, Standing: standing, Statements: &s.statements, Sequences: s.sequences, Unknown: s.unknown,
	})
}

func (s *Session) saveTold(mark int) {
	k := s.kept
	if !s.valuesFit() || mark == 0 && s.told == k.values.Told() {
		return
	}
	mark = min(mark, s.statements.Mark()) // a replay has taken them back for now
	k.values.SaveTold(k.slot, s.told, &s.statements, int(k.logged), mark)
	k.logged = max(k.logged, int32(mark))
}

// Checkpoint appends what a successor needs besides the slot's tapes, or nothing if the session has ended.
func (s *Session) Checkpoint(record []byte) []byte {
	k := s.kept
	if k == nil || s.closed {
		return record
	}
	var p progress
	switch w := s.w; {
	case k.heir.waits():
		s.inheritedProgress(&p)
	case w.between():
		s.saveValues()
		s.noteProgress(&p)
	default:
		s.saveTold(w.out.Told)
		s.noteProgress(&p)
	}
	s.noteIdleness(&p)
	s.saveInput(&p)
	if k.class != s.class {
		k.class, k.login = s.class, s.r.keeping.noteOf(s.class)
	}
	record = append(append(checkpoint.AppendUint(record, k.login), k.identity...), s.inherited)
	if v := &s.r.visibility; s.mustKeepSeeing() > v.visible {
		record = checkpoint.AppendBytes(checkpoint.AppendUint(record, uint64(s.seen.upTo)), v.primary)
	} else {
		record = append(record, 0)
	}
	return p.append(appendUnheard(record, s.unheard))
}

// Unfinished reports whether a successor would have something to carry out, though the client has hung up.
func (s *Session) Unfinished() bool {
	return !s.closed && (s.mayYetCommit() || s.judgesInherited() && s.kept.heir.restarts)
}

// NeedsInput reports whether the session can do no more without its client.
func (s *Session) NeedsInput() bool { return s.w == nil || s.w.wait == forInput }

// saveInput has the tape hold the end of the input, of which it may have the beginning already.
func (s *Session) saveInput(p *progress) {
	k, needed := s.kept, p.input()
	if p.cut = p.cut || k.tooLarge || needed > maxKeptInput; p.cut {
		needed = 0
	}
	had := needed - int(k.fresh)
	if k.fresh = 0; had < 0 || had > k.slot.Len(checkpoint.Input) {
		had = 0
	}
	if k.slot.Trim(checkpoint.Input, had); needed > had {
		in := s.w.journal.In
		k.slot.Append(checkpoint.Input, in[len(in)-(needed-had):])
	}
}

func (s *Session) noteProgress(p *progress) {
	w := s.w
	p.midRequest, p.partlyDone, p.torn, p.cut, p.doom = s.request.UnderWay(), s.request.PartlyDone(), s.client.Torn(), s.toDrop > 0, s.doom.Cause()
	if p.doom == nil {
		p.doom = s.heldByProcess()
	}
	if w == nil {
		s.kept.heir = nil
		return
	}
	if h := s.kept.heir; h != nil && s.readyAt == 0 {
		p.crashes, p.reruns = h.crashes, h.reruns
	}
	p.active, p.cut, p.lost, p.untold, p.failedBefore = true, p.cut || w.oversized != nil, w.lost.Cause(), w.lost.Untold(), w.lost.FailedBefore()
	p.ran, p.acted, p.unmarked, p.cancelled = !w.between(), w.acted || w.snapshot, w.unmarked, w.cancelled()
	p.sentWhole, p.computed, p.forgotDraws = w.sentWhole, w.doubts.starts, w.forgotDraws
	s.noteTimes(&p.times)
	if p.madeNames = w.madeEarlier.with(&w.delta); w.doubts.newList != "" {
		p.mayMake = append(p.mayMake, w.doubts.newList)
	}
	if p.drawn = w.delta.Advanced; len(w.drawn) > 0 {
		p.drawn = append(w.drawn[:len(w.drawn):len(w.drawn)], p.drawn...)
	}

	live, start, portals := &w.cursor, &w.cursor, &w.portals
	if p.ran {
		known := w.live
		if p.owed = w.owed; w.wait != forVerdict { // by then the attempt is frozen, and its phase no longer says what was sent
			known, p.owed = w.clientsPlace()
		}
		known, p.owed = w.placeAfterLoss(known, p.owed)
		live, start, portals = &known, &w.checkpoint, &w.startPortal
	}
	if p.restarts = (portals.empty() || portals.unnamed.done) && (!p.ran || !w.journal.Told() && w.basis.Bar(w.asRun()) == "" || w.onlyResets()); p.restarts {
		p.restarts = w.notePlace(&p.start, start, true)
	}
	if p.goesOn = live.Script.Unfinished(); !w.notePlace(&p.live, live, !p.owed && !p.restarts) {
		p.owed = true // the script is cut short by an error
	}
	if w.started {
		s.noteOutcome(&p.transactionEnd, live)
	}
}

// heldByProcess names state of the session's that no successor can have, if there is any.
func (s *Session) heldByProcess() *wire.Error {
	switch w := s.w; {
	case s.pin != 0:
		return errHoldingLost(s.pin)
	case s.listening.Any():
		return errHoldingLost(session.Channels)
	case s.unjudged != nil:
		return errLostToDefinition
	case s.cursors != nil:
		return errHoldingLost(session.HeldCursors)
	case s.locks.Claim() != nil, s.locks.OwesUnlock(), s.locks.CountedOn():
		return errHoldingLost(session.AdvisoryLocks)
	case w == nil:
	case w.opaque:
		return errHoldingLost(session.Unnamed)
	default:
		return w.lostOutOfSight(false)
	}
	return nil
}

// notePlace reports whether a successor could go on from there. It cannot without the script.
func (w *work) notePlace(at *place, c *cursor, withScript bool) bool {
	*at = place{unread: len(w.journal.In) - c.Pos(), inScript: c.Script.Active(), skip: c.Skips(), block: c.HasBlock(), inherited: c.Chained(), status: c.Status(), savepoint: c.Savepoint()}
	if c.HasBlock() && c.OpenedBy().Statement != nil {
		at.begin, at.isolation = c.OpenedBy().Statement.Text, c.OpenedBy().Effects.Isolation
	}
	if !c.Script.Active() {
		return true
	}
	size := len(c.Script.Message())
	if !withScript || size > maxKeptQuery || size > maxKeptScript && c.Script.Next() > 0 {
		return false
	}
	at.script, at.next, at.total, at.stopped = c.Script.Message(), c.Script.Next(), c.Script.Total(), c.Script.Stopped()
	return true
}

func (s *Session) noteOutcome(o *transactionEnd, live *cursor) {
	r, w, k := s.r, s.w, s.kept
	c := &w.commit
	if o.marked = c.Token != 0 && c.Phase() != replay.Void; k.backend != nil {
		byItself := c.ByItself() || !k.backend.replica && s.mayHaveWrittenUnmarked()
		o.uncovered, o.onlyOutside = byItself || !c.Covered(), !byItself && !c.Covered()
	}
	o.proven, o.rolledBack = o.marked && c.Phase() == replay.Proven, w.closedBy != nil && c.Token == 0 && c.Failed() && !o.uncovered
	o.locking = k.backend != nil && !k.backend.replica && !w.read && w.released == nil && c.Phase() != replay.Proven
	o.replied = (o.marked && !c.Failed() && w.flags&effects.Outside == 0 || o.rolledBack && !w.out.Unproven() && (!w.draws.MayShow() || w.out.Len() == 0)) &&
		w.flight.Asked() == 0 && !w.mayLackNotices() && !w.erred && w.refused == nil && w.out.Len() <= maxKeptReply && !live.Script.Unfinished() && (w.closedBy == nil || !w.closedBy.Chain)
	o.onlyRead = s.listenerOnlyRead()
	if o.replied = o.replied && !k.tooLarge; o.mayCommit() || o.locking {
		o.doubt = control.Doubt{Backend: k.backend.id, From: c.From}
	}
	if o.mayCommit() {
		o.doomIfCommitted = s.lostIfCommitted(o.replied)
	}
	if s.noteSchemaDebts(o); o.marked {
		r.keeping.scratch = s.appendToken(r.keeping.scratch[:0])
		o.doubt.Token = string(r.keeping.scratch)
	}
	if o.marked && w.delta.Any(session.Outlasting) {
		o.parameters = s.parametersIfCommitted(w.initial).AppendChanges(nil, w.initial)
	}
	if !o.replied {
		return
	}
	reply := append(r.keeping.scratch[:0], w.out.Bytes()...)
	if w.closedBy != nil {
		reply = wire.AppendText(reply, wire.CommandComplete, block.Tag(!o.rolledBack))
	}
	r.keeping.scratch = k.values.AppendUntold(reply, k.slot, &s.statements, w.out.Told)
	o.reply, o.statements = r.keeping.scratch[:len(reply)], r.keeping.scratch[len(reply):]
}

// lostIfCommitted is lostState for a successor, which has none of the values that have been read back, even if the commit is proven.
func (s *Session) lostIfCommitted(replied bool) *wire.Error {
	if lost := s.w.lostOutOfSight(true); lost != nil {
		return lost
	}
	switch w := s.w; {
	case w.holdings.cursor != nil:
		return errHoldingLost(session.HeldCursors)
	case w.blind:
		return errHoldingLost(session.Unnamed)
	case w.flags&(effects.Acquires|effects.Holds) != 0 && w.flags&effects.Opaque == 0 && !w.holdings.isNothing() && s.mayHaveAcquired():
		return errHoldingLost(anyHoldings)
	case w.delta.Any(session.Outlasting):
		return errChangesLost
	case !replied && s.statements.ChangedBySQL(w.out.Told):
		return errStatementsLost
	case w.check != 0 && slices.ContainsFunc(w.relied, s.mayHaveChanged): // last, since a successor may lift it
		return errLostToDefinition
	}
	return nil
}

// touchCommits follows news of the catalog, which bears on the checkpoints of commits that are under way.
func (r *Relay) touchCommits() {
	for _, s := range r.active {
		if s.w.commit.Token != 0 || s.w.unmarked {
			s.kept.touch()
		}
	}
}

// inheritedProgress is for a session that waits for the verdict on what its earlier process had sent.
func (s *Session) inheritedProgress(p *progress) {
	k := s.kept
	*p = k.heir.progress
	s.noteWaits(&p.times)
	more := len(s.w.journal.In) - p.input()
	p.start.unread, p.live.unread, p.cancelled = p.start.unread+more, p.live.unread+more, p.cancelled || s.w.cancelled()
	if p.replied {
		p.statements = k.values.AppendUntold(nil, k.slot, &s.statements, 0)
	}
}

// Pauses lists what Pause has been given, in order.
func (r *Relay) Pauses() []string {
	if len(r.paused) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(r.paused))
}
