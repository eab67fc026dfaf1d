package relay

import (
	"slices"
	"strconv"

	"holdfast/internal/control"
	"holdfast/internal/effects"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// markable is the effects that make a commit matter.
const markable = effects.Writes | effects.ForceMarker | effects.Outside | effects.Schema

// ending is the state of an attempt's commit, and of what follows it.
type ending struct {
	committing bool   // the end of the transaction has been sent
	token      uint64 // of its marker; zero if it has none
	from       control.Position
	logged     bool   // the marker found that it had written, and is in the log
	eligible   bool   // it need not wait for the standbys, given a permit
	async      bool   // it was given one
	waited     bool   // the backend has waited for the standbys since its last reply
	tag        string // owed to the client's COMMIT or ROLLBACK
	announced  bool   // its change of the schema, to the fleet
	chain      bool
	confirmed  bool // the backend has said that the transaction is over
	aborted    bool
	erred      bool // in this segment
	mustRoll   bool // an error has left the backend in a block that the client is out of
	refusal    *wire.Error

	epilogue stage
	retries  int
	holdings string
	captured []capturedSequence
	resync   bool // the backend has lost the settings from the startup packet

	followed       bool // another session has been given the backend
	ownedSequences bool // the backend's values were this session's until then

	// Marks that let a step run twice.
	warned, rebegun, lentSequences bool
	executing                      *session.Statement
	checking, changedShape         *session.Statement
}

type stage uint8

const (
	notSent stage = iota
	sent
	failed
)

// commit ends the backend's transaction. st is the client's COMMIT or
// ROLLBACK, or nil for the end of an implicit transaction.
func (s *Session) commit(st *effects.Statement) bool {
	w := s.w
	commits := (st == nil || st.Kind == effects.Commit) && w.status != wire.Failed
	marked := commits && !w.ownCommit && (w.block && !w.read || w.flags&markable != 0)
	if commits && !w.read && !s.verified() || marked && (!s.admitted(false) || s.backend.rest > 0 && !s.caughtUp()) {
		return false
	}
	if s.backend.cancels > 0 {
		s.park(forRoom)
		return false
	}
	if w.chain = st != nil && st.Chain; w.chain && w.status != wire.Failed {
		for _, name := range characteristics {
			s.readSetting(name, closing)
		}
	}
	if marked {
		s.mark()
	} else if commits && !w.replica && !w.ownCommit && w.executed {
		w.unmarked = true
	}
	w.committing = true
	switch {
	case st != nil && !commits:
		w.tag, w.aborted = commandTag(false), true
		s.closeBlock(sqlRollback)
	case st != nil:
		w.tag = commandTag(true)
		fallthrough
	case w.wrapped:
		if w.limited {
			s.secureCommit()
		}
		s.closeBlock(sqlCommit)
	}
	s.send(syncMessage, closing).reads = commitDone
	s.sendEpilogue()
	w.drain = true
	return true
}

// closeBlock runs COMMIT or ROLLBACK. A statement timeout that fires too late to stop
// it fails the next message, which is the Close of its portal, and says nothing of the outcome.
func (s *Session) closeBlock(st *session.Statement) {
	s.run(st, closing)
	queue := &s.backend.queue
	queue.at(queue.len() - 1).role = optional
}

// mark leaves evidence of the commit in the WAL. The replies so far are flushed
// first, so that they are known if the commit is the last the backend does. One
// that will not wait needs no Flush: they leave well before a standby can have it.
func (s *Session) mark() {
	r, w := s.r, s.w
	if w.triggersMaySet {
		s.run(sqlFireDeferred, closing) // or the values read next would not be the last
	}
	w.eligible = s.leavesNothing()
	w.async = w.eligible && r.frontier.Latest.AsyncBelow != 0
	if (!w.async || r.logFallsBehind()) && (w.asked > 0 || slices.ContainsFunc(w.changes, isAssigned)) {
		s.readSettings(closing)
		s.flush()
	}
	r.serial++
	w.token, w.from = r.serial, control.Position{Epoch: r.view.Epoch, LSN: r.frontier.Latest.Safe}
	var token [32]byte
	s.sendMarker(r.appendToken(token[:0], w.token))
}

func isAssigned(c change) bool { return c.kind == assigned }

func (r *Relay) appendToken(dst []byte, token uint64) []byte {
	return strconv.AppendUint(append(dst, r.tokenPrefix...), token, 36)
}

// sendEpilogue asks what the transaction has left in the session. It follows
// the commit without waiting, and is sent again if that assumption fails.
func (s *Session) sendEpilogue() {
	w := s.w
	w.epilogue = sent
	s.readSettings(epilogue)
	if w.flags&effects.Holds != 0 && s.pin != pinOpaque && (s.pin != "" || w.flags&pinning != 0 || s.mayDefaultToTemp()) {
		s.run(sqlHoldings, epilogue).reads = holdings
	}
	if w.needBarrier {
		s.run(sqlBarrier, epilogue)
		s.send(syncMessage, epilogue).reads = barrierDone
	} else if w.open {
		s.send(syncMessage, epilogue)
	}
	s.readSequences()
}

// settle runs when everything sent has been answered, and decides what follows.
func (s *Session) settle() {
	const maxRetries = 2
	w, b := s.w, s.backend
	if w.open {
		w.drain = false
		return
	}
	if b.cancels > 0 {
		s.park(forRoom)
		return
	}
	w.erred = false
	switch {
	case s.crowded():
		b.lose(nil)
	case w.backendStatus == wire.Failed && (w.wrapped || w.mustRoll):
		w.wrapped, w.mustRoll, w.committing, w.token = false, false, true, 0
		s.run(sqlRollback, epilogue)
		s.send(syncMessage, epilogue).reads = commitDone
		s.sendEpilogue()
	case w.backendStatus != wire.Idle:
		s.stayInBlock()
	case w.epilogue == failed && w.retries == maxRetries:
		b.lose(nil)
	case w.epilogue != sent || w.needBarrier:
		w.confirmed = true
		w.retries++
		s.sendEpilogue()
	case w.resync:
		w.resync = false
		s.prelude(nil, nil)
		s.endSegment()
	case w.unproven != 0 && !s.leavesNothing():
		s.awaitQuorum()
	default:
		s.finish()
	}
}

// stayInBlock ends a segment that has not ended the transaction.
func (s *Session) stayInBlock() {
	w := s.w
	w.drain, w.committing, w.confirmed, w.token, w.tag, w.epilogue = false, false, false, 0, "", notSent
	w.logged = false
	if !w.wrapped {
		if w.status, w.block = w.backendStatus, true; w.begin == nil {
			w.begin, w.beginFx = sqlBegin, plainBegin // opened by text that was not parsed
		}
	}
	s.noteParameters()
	if w.skip {
		s.deliver()
	}
}

// finish ends an attempt whose backend is idle again.
func (s *Session) finish() {
	r, w, b := s.r, s.w, s.backend
	if !w.replica {
		s.countTraffic()
	}
	if w.aborted && w.ownCommit {
		s.keepOnlyReadBack()
	}
	if !w.aborted || w.ownCommit {
		s.keepChanges(&b.settings)
	}
	s.noteParameters()
	s.setPin(s.nextPin())
	b.usedTemp = b.usedTemp || w.flags&effects.Acquires != 0
	s.observeCost()
	if w.flags&effects.Opaque != 0 && s.pin == "" {
		b.tainted = true // it failed, but may have got far enough
	}
	if w.read && !w.replica {
		r.counters.PrimaryReads++
	}
	if s.pin == "" {
		s.release()
	} else {
		b.resume()
	}
	switch {
	case w.replica:
		s.awaitProof(b)
	case w.overran && s.leavesNothing():
		s.runAgainAlone()
	case w.unproven != 0:
		w.released = b
		s.awaitQuorum()
	default:
		w.safe = 0
		s.conclude()
	}
}

// conclude gives the client the result of a transaction that is over.
func (s *Session) conclude() {
	r, w := s.r, s.w
	if s.keepSequences(); w.tag != "" {
		w.held = wire.AppendText(w.held, wire.CommandComplete, w.tag)
	}
	s.migrating = w.flags&effects.Schema != 0 || w.announced || s.migrating && !w.executed
	if w.flags&effects.Schema != 0 && (!w.aborted || w.ownCommit) {
		// No proxy may judge this client's next statement by the old catalog.
		w.flags, w.announced = w.flags&^effects.Schema, true
		w.tag = ""
		waiting := s.park(forTask)
		r.world.CatalogChanged(func() {
			s.class.db.generation = noGeneration
			if r.now = r.world.Now(); waiting.valid() {
				s.conclude()
			}
		})
		return
	}
	if !s.deliver() {
		return
	}
	if w.digests.Verifying() {
		s.diverged()
		return
	}
	if w.executed {
		r.counters.Transactions++
	}
	if w.recovered && w.attempts > 0 {
		r.counters.Rescued++
	}
	if w.token != 0 || w.ownCommit {
		s.floor, s.partlyDone = r.frontier.LazyTicket(), s.partlyDone || !w.aborted
	}
	switch {
	case !w.read || !w.block:
		s.rechain()
		s.leaveBlock(w.chain && w.tag != "")
	case w.aborted:
		w.status = wire.Failed
	default:
		w.queried = true
	}
	s.settleListening()
	s.endJournal()
	s.wake()
}

// characteristics are what AND CHAIN hands on to the next transaction.
var characteristics = [...]string{"transaction_isolation", "transaction_read_only", "transaction_deferrable"}

// rechain builds the BEGIN that stands for AND CHAIN.
func (s *Session) rechain() {
	w := s.w
	level, readOnly, deferrable := w.values[characteristics[0]], w.values[characteristics[1]], w.values[characteristics[2]]
	if level == nil || readOnly == nil || deferrable == nil {
		return
	}
	text := "BEGIN ISOLATION LEVEL " + *level +
		map[string]string{"on": " READ ONLY", "off": " READ WRITE"}[*readOnly] +
		map[string]string{"on": " DEFERRABLE", "off": " NOT DEFERRABLE"}[*deferrable]
	w.begin = s.r.control([]byte(text))
	w.beginFx = &effects.Statement{Kind: effects.Begin, Isolation: effects.ReadCommitted, ReadOnly: *readOnly == "on"}
	if isSnapshot(*level) {
		w.beginFx.Isolation = effects.Snapshot
	}
}
