package cluster

import (
	"errors"
	"time"
)

// OpKind names a method of the engine.
type OpKind string

// The operations on a server.
const (
	OpInspect   OpKind = "inspect"
	OpInit      OpKind = "create the database"
	OpSurvey    OpKind = "read the log"
	OpStart     OpKind = "start"
	OpStop      OpKind = "stop" // and then inspect
	OpSettle    OpKind = "detach"
	OpCompare   OpKind = "compare the files with a peer's"
	OpFetch     OpKind = "fetch log"
	OpPromote   OpKind = "promote"
	OpSetQuorum OpKind = "change the quorum"
	OpBrake     OpKind = "slow commits"
	OpBarrier   OpKind = "commit a barrier"
	OpExpect    OpKind = "get ready to follow" // in Epoch, which will fork at Until
	OpFollow    OpKind = "follow"
	OpRebuild   OpKind = "rebuild"
)

// Op is work for the engine.
type Op struct {
	ID       uint64
	Kind     OpKind
	Epoch    uint64
	Quorum   Quorum
	Upstream Upstream
	System   string // of a survey
	Until    LSN
	Delay    time.Duration // of a brake, or the longest for a fetch
	Patient  bool          // see engine.Patient

	Overrides Overrides // see engine.Heir
}

// ErrNotTheData marks a failed start that a new copy of the database would not
// cure, such as a full disk or a port in use.
var ErrNotTheData = errors.New("the database is kept")

// ErrDelayed marks a failed start of a standby that is set to replay late.
var ErrDelayed = errors.New("its replay is delayed")

// ErrUnreplayable marks a failed start whose log is sound, but cannot be replayed over these files.
// An ordinary crash can leave any number of standbys so at once.
var ErrUnreplayable = errors.New("its log cannot be replayed")

// ErrDeclined marks a promotion that was not begun, because it would lose what the last primary still has.
var ErrDeclined = errors.New("the promotion is declined")

// Result is the outcome of an Op.
type Result struct {
	Err      error
	Instance string // of the server that runs afterwards
	Found    Found
	Settled  Settled
	History  History
	Diverged bool // see engine.Surveyor

	Difference string // see engine.Comparer
}

const (
	// failedStarts in a row are reason to ask for a rebuild.
	failedStarts = 3
	// maxRetryPause bounds the wait between attempts at what keeps failing.
	maxRetryPause = 5 * time.Second
	// standbyPatience is how long a standby may give no answer before it is restarted.
	standbyPatience = 10 * time.Second
	// streamPatience is the same for one that neither replays nor connects to a live primary.
	streamPatience = 3 * standbyPatience
)

type serverState int

const (
	unknown   serverState = iota // not inspected yet
	stopping                     // some of its processes may be left
	blank                        // no database
	damaged                      // a database that does not start
	stopped                      // a database
	loose                        // a standby that may follow someone or have log to replay
	settled                      // a standby, detached and replayed
	following                    // a standby that was told to follow
	primary
)

// server is what the node knows of its own database server.
type server struct {
	state     serverState
	instance  string
	run       uint64 // see Report.Run
	trusted   bool
	trustedAt time.Time
	settled   Settled // as it last was
	// following is the epoch whose primary it follows, while in that state.
	following uint64
	expected  uint64 // the last that it has got ready for
	least     uint64 // see EpochTaken
	// counted is the newest epoch in which a commit may have counted on this node.
	counted uint64
	// spared is an epoch that has opened and in which the node has had no part, or has been given
	// leave to rebuild. A majority without it then holds every commit, so it has lost nothing that
	// matters, whatever has become of its log.
	spared uint64
	// discarded is the epoch for whose sake it has thrown its log away.
	// A majority without it, or else any log of that epoch, holds all the commits that this one did.
	// A database that starts is either the old one or a whole new one, which ends this.
	discarded uint64
	bound     Position // see Ballot.Bound
	stoodDown stoodDown
	surveyed  uint64 // the epoch for which its log has been read, since it last had a part in one
	foreign   bool   // it holds some other cluster's database
	remains   bool   // see Found.Remains
	offCourse uint64 // the epoch whose history the survey found its log or its files to leave
	offBy     string // how
	differs   uint64 // the epoch for which its files were found to differ, once it had settled
	plea      Plea
	pleadedAt time.Time

	op      *Op
	done    func(Result)
	changed time.Time // when the last op began or ended

	status   Status
	answered time.Time
	observed time.Time // when it last answered with a status
	refused  time.Time // when it last answered with an error
	streamed time.Time // when it was last seen streaming, or told to
	stuck    int       // restarts since it last streamed, for not doing so
	replayed progress
	odd      bool // see Vote.Odd
	jammed   bool // see Vote.Jammed

	diskWorked time.Time // see DiskWorks
	rehearsal  rehearsal
	arrears    arrears

	startAt  time.Time
	retryAt  time.Time
	failures int // in a row
	problem  string
	keepData bool  // the last start failed for a reason other than the data
	startErr error // of the last start
}

func (s *server) runs() bool { return s.state >= loose }

// closed reports whether the server follows, but lets nobody in to ask how that goes.
func (s *server) closed() bool {
	return s.state == following && s.refused.After(later(s.observed, s.changed))
}

func (s *server) doing(kind OpKind) bool { return s.op != nil && s.op.Kind == kind }

// Finished ends an Op.
func (n *Node) Finished(now time.Time, id uint64, result Result) Output {
	return n.step(now, func() {
		s := &n.server
		if s.op == nil || s.op.ID != id {
			return
		}
		kind := s.op.Kind
		if s.op, s.changed = nil, now; kind != OpBrake { // which needs no answer from the server
			s.answered = now
		}
		if kind == OpStart {
			s.keepData, s.startErr = errors.Is(result.Err, ErrNotTheData), result.Err
			n.noteStart(result.Err)
		}
		if result.Err == nil {
			s.instance = result.Instance
			s.done(result)
			return
		}
		if n.reign != nil && errors.Is(result.Err, ErrDeclined) {
			n.decline(result.Err.Error())
			return
		}
		if least, taken := errors.AsType[EpochTaken](result.Err); taken {
			s.least = uint64(least)
		}
		n.fail("cannot " + string(kind) + ": " + result.Err.Error())
		switch {
		case n.isOpen():
			if kind == OpSetQuorum {
				n.reign.voters = nil // it may have either, until the next attempt
			}
			n.giveNotice(n.name()+" could not "+string(kind), "")
		case n.reign != nil:
			n.resign(n.name() + " could not " + string(kind))
		case kind == OpCompare: // the peer's failure, most likely
			s.keepData = true
		case kind != OpInspect && kind != OpStop:
			// Only a start can show that the data is to blame.
			s.keepData = s.keepData || kind != OpStart
			n.stopServer()
		}
	})
}

// Exited reports that the server has ended by itself. If an op was starting it
// and succeeds all the same, the next one finds it gone.
func (n *Node) Exited(now time.Time) Output { return n.ShutDown(now, "", "") }

// ShutDown is Exited for a server that the driver has ended, for that reason. A primary asks for that successor, as in Resign.
func (n *Node) ShutDown(now time.Time, reason, prefer string) Output {
	return n.step(now, func() {
		switch {
		case n.reign != nil && reason != "":
			n.standDown(reason, prefer)
		case n.reign != nil:
			n.resign("the server on " + n.name() + " ended")
		case n.server.runs() && !n.server.doing(OpRebuild):
			n.note("the server has ended")
			n.stopServer()
		}
	})
}

// Observe takes the server's answer to a Status that was asked at that time.
// The status is nil if the answer was an error.
func (n *Node) Observe(now, asked time.Time, status *Status) Output {
	return n.step(now, func() {
		s := &n.server
		s.answered = now
		if status == nil {
			s.refused = now
		}
		if status == nil || !asked.After(s.changed) {
			return
		}
		news := status.Streaming && (!s.status.Streaming || status.Flushed.Epoch != s.status.Flushed.Epoch)
		news = news || s.state == following && status.Settings != s.status.Settings
		if b, old := status.Bulletin, s.status.Bulletin; n.reign != nil && b != nil && old != nil && b.ID != old.ID {
			n.reign.beatAt = now // a change of settings is lost if the primary is, until the standbys have it
		}
		// A receiver counts as streaming until its request is refused, as one for an earlier epoch's log, or for log that is gone, may be again and again.
		beat := n.upstream()
		isKept := beat == nil || max(status.Flushed.LSN, s.settled.Position.LSN) >= beat.Oldest
		streams := status.Streaming && (status.Flushed.Epoch == s.following && isKept || s.status.Flushed.LSN != 0 && status.Flushed.LSN > s.status.Flushed.LSN)
		if s.status, s.observed = *status, now; news {
			n.ackAgain()
		}
		s.replayed.observe(now, status.Replayed, true)
		s.jammed = status.Unwritten >= n.cfg.stallTimeout()
		if s.state == following {
			s.odd = status.Delayed || status.Settings.Differ
			if status.Streaming {
				s.arrears.reach(status.Flushed)
			}
			n.observeReceiver(status)
		}
		if streams {
			s.streamed, s.stuck, s.failures, s.problem = now, 0, 0, ""
		}
		if r := n.reign; r != nil && r.history != nil {
			s.failures, s.problem = 0, ""
			r.flushed.observe(now, status.Flushed.LSN, status.Flushing && !status.Stirring)
			r.written = Written{status.Flushed, asked.Round(0)}
			n.observeSpeed(status)
			for name, standby := range r.standbys {
				standby.catchUp.observe(asked, *status)
				standby.holding.pleaded.observe(asked, *status)
				if _, streams := status.Senders[name]; streams && standby.report.Closed {
					standby.streamed = now
				}
			}
			if r.shift != nil {
				r.shift.drain.observe(asked, *status)
			}
		}
	})
}

// aboutToStream reports whether the server has just been told to follow. Until
// the primary hears that it does, the primary gets this standby's share of the reads.
func (n *Node) aboutToStream() bool {
	s := &n.server
	return s.state == following && n.since(s.changed) < n.cfg.Lease && (!s.status.Streaming || s.status.Flushed.Epoch != s.following)
}

func (n *Node) fail(problem string) {
	s := &n.server
	if problem != s.problem {
		n.note("%s", problem)
	}
	s.problem = problem
	s.retryAt = n.now.Add(min(maxRetryPause, 100*time.Millisecond<<min(s.failures, 10)))
	s.failures++
}

// begin replaces the op in flight. done is called only if the new one succeeds.
func (n *Node) begin(op Op, done func(Result)) {
	op.ID = n.newID()
	n.server.op, n.server.done, n.server.changed, n.out.Op = &op, done, n.now, &op
}

func (n *Node) stopServer() {
	s := &n.server
	s.state, s.run, s.trusted, s.following, s.status = stopping, n.newID(), false, 0, Status{}
	s.stoodDown = stoodDown{}
	n.begin(Op{Kind: OpStop}, func(r Result) { n.foundStopped(r.Found) })
}

func (n *Node) foundStopped(found Found) {
	switch s := &n.server; {
	case !found.HasData:
		s.state, s.foreign, s.settled, s.remains = blank, false, Settled{}, found.Remains
	case s.failures >= failedStarts:
		s.state = damaged
	default:
		s.state = stopped
	}
}

// resume picks up where an earlier life of the agent left off.
func (n *Node) resume(result Result) {
	s, found, saved := &n.server, result.Found, n.saved
	s.run = n.newID()
	same := found.Instance != "" && found.Instance == saved.Instance
	if same {
		n.inform()
	}
	switch {
	case found.Instance == "":
		n.foundStopped(found)
	case !same, found.Primary && saved.Leading != n.promised:
		n.stopServer()
	case found.Primary:
		s.state, s.trusted = primary, true
		n.reign = n.newReign()
		n.reign.history = saved.History
		n.note("still the primary of epoch %d", n.promised)
	case saved.Following != 0:
		s.state, s.trusted, s.following, s.streamed = following, saved.Trusted, saved.Following, n.now
	default:
		s.state, s.trusted = loose, saved.Trusted
	}
	if n.watch.leader == "" && n.record.Epoch == n.promised {
		n.watch.leader = n.record.Primary
	}
}

// tendServer takes the next step towards a server that follows the primary of
// the promised epoch, or is ready to vote in it.
func (n *Node) tendServer() {
	s := &n.server
	// A node without data may be a replacement, and cannot speak for the original.
	if n.record.Primary == n.name() && s.state >= damaged && s.state != primary && n.released < n.record.Epoch {
		n.released = n.record.Epoch
		n.broadcast(Message{}) // the winner may be waiting for nothing else
	}
	switch silence := n.since(s.answered); {
	case s.doing(OpRebuild):
		if s.op.Upstream.Epoch < n.promised {
			n.stopServer()
		}
	case n.reign != nil && n.reign.history != nil && silence > n.answerPatience():
		n.giveNotice("the server on "+n.name()+" does not answer", "")
	case s.runs() && silence > standbyPatience && n.since(s.changed) > standbyPatience:
		n.fail("the server does not answer")
		n.replaceServer()
	case s.runs() && n.removed():
		n.note("this member has been removed from the cluster")
		n.replaceServer()
	case s.doing(OpStart) && s.surveyed == 0 && n.wantsSurvey() && n.since(s.changed) < standbyPatience:
		n.stopServer() // it began before the epoch opened
	case s.doing(OpSurvey) && s.op.Upstream.Epoch < n.promised: // its peer may never answer
		n.stopServer()
	case s.doing(OpCompare) && s.op.Upstream.Epoch < n.promised, s.doing(OpSettle) && s.op.Patient && !n.excused():
		n.settle()
	}
	if s.op != nil {
		return
	}
	switch s.state {
	case loose:
		n.settle()
	case settled:
		n.join()
	case following:
		n.keepFollowing()
	case unknown, stopping, blank, damaged, stopped:
		if !n.awaitsLeave() && !n.now.Before(s.retryAt) {
			n.revive()
		}
	case primary:
	}
}

func (n *Node) replaceServer() {
	if n.reign != nil {
		n.resign(n.server.problem)
	} else {
		n.stopServer()
	}
}

func (n *Node) revive() {
	s, beat := &n.server, n.upstream()
	switch {
	case s.state == unknown:
		n.begin(Op{Kind: OpInspect}, n.resume)
	case s.state == stopping:
		n.stopServer()
	case n.removed() || n.now.Before(s.startAt):
	case beat != nil && s.state == blank && !s.remains:
		n.rebuild(beat, "there is no database here", beat.Upstream)
	case n.wantsSurvey():
		n.survey(beat)
	case s.state != blank:
		n.begin(Op{Kind: OpStart}, func(Result) { s.state, s.run, s.plea, s.discarded = loose, n.newID(), Plea{}, 0 })
	}
}

// awaitsLeave asks for the rebuild of a stopped server that wants one, and reports whether to leave it at that for now.
// If no leave comes, it is started again, since an election may need whatever it has.
func (n *Node) awaitsLeave() bool {
	s, beat := &n.server, n.upstream()
	why := s.offBy
	switch {
	case beat == nil || n.removed() || n.now.Before(s.startAt), s.state == damaged && errors.Is(s.startErr, ErrDelayed) && n.excused(): // see mayRebuild
		return false
	case s.state == damaged && !s.keepData:
		why = "the database does not start"
	case s.state == blank && s.remains && !n.now.Before(s.retryAt):
		why = "the database cannot be used"
	case s.state != stopped || s.offCourse != n.promised || n.now.Before(s.retryAt):
		return false
	}
	return n.giveUp(beat, 0, why) || n.copyBeside(beat, why) || n.since(s.pleadedAt) < n.cfg.Lease
}

// wantsSurvey spares a diverged server the replay of a log that it would only throw away.
func (n *Node) wantsSurvey() bool {
	s, beat := &n.server, n.upstream()
	return s.state == stopped && s.surveyed != n.promised && beat != nil && beat.Open && !n.excused()
}

func (n *Node) survey(beat *Heartbeat) {
	s, epoch := &n.server, n.promised
	s.surveyed = epoch
	n.begin(Op{Kind: OpSurvey, Upstream: beat.Upstream, System: beat.System}, func(r Result) {
		if r.Diverged {
			s.offCourse, s.offBy = epoch, "the log goes off the surviving history"
		} else if r.Difference != "" {
			s.offCourse, s.offBy = epoch, filesDiffer+r.Difference
		}
	})
}

func (n *Node) createDatabase() {
	if s := &n.server; s.state == blank && s.op == nil && !n.now.Before(s.retryAt) {
		n.note("creating the database")
		n.begin(Op{Kind: OpInit}, func(Result) { s.state = stopped })
	}
}

func (n *Node) settle() {
	s := &n.server
	s.state, s.following, s.status, s.replayed = loose, 0, Status{}, progress{}
	s.bound = Position{}
	n.begin(Op{Kind: OpSettle, Patient: n.excused()}, func(r Result) { s.state, s.settled, s.run = settled, r.Settled, n.newID() })
}

// join lets a settled standby acknowledge only if its log is a prefix of the
// primary's: one that is ahead of the fork would confirm commits that it lacks.
func (n *Node) join() {
	s, beat := &n.server, n.upstream()
	system, at := n.record.System, s.settled.Position
	if beat != nil {
		system = beat.System
	}
	s.foreign = system != "" && system != s.settled.System
	switch {
	case s.foreign:
		s.problem = "the data directory holds another cluster's database; empty it to let this member join"
	case beat == nil:
		n.expect()
	case !beat.Open && n.record.Far(beat.Upstream.Name) && !n.record.Far(n.name()):
		// It needs no standby here. If it never opens, the home elects again on the log for which the unlogged tables are kept.
	case !beat.Upstream.History.Contains(at):
		n.replace(beat, "the log ends at "+at.String()+", off the surviving history")
	case !beat.Upstream.History.Contains(s.settled.reach()):
		n.replace(beat, "its tables have changes that its log has lost, and that have not survived")
	case at.LSN < beat.Oldest:
		n.replace(beat, tooFarBehind)
	case s.settled.Unchecked:
		n.compare(beat)
	case s.stuck > 1 && n.since(s.changed) < n.cfg.Patience(): // without leave it tries again
		n.replace(beat, "the server cannot stream, and a restart has not helped")
	default:
		n.note("following %s in epoch %d from %s", beat.Upstream.Name, n.promised, at)
		epoch := n.promised
		s.state = loose
		n.countOn()
		n.begin(Op{Kind: OpFollow, Upstream: beat.Upstream}, func(Result) {
			s.state, s.following, s.streamed = following, epoch, n.now
		})
	}
}

const tooFarBehind = "the primary no longer keeps the log that this standby needs"

// replace is giveUp for a settled server.
func (n *Node) replace(beat *Heartbeat, why string) {
	if !n.now.Before(n.server.retryAt) && n.mayRebuild(why) {
		_, ends := beat.Upstream.History.shares(n.server.settled.Position)
		n.giveUp(beat, ends, why)
	}
}

// expect uses the time in which the winner is being promoted. It changes nothing that the rules go by.
func (n *Node) expect() {
	s, beat := &n.server, n.watch.beat
	if beat != nil && beat.Fork >= s.settled.Position.LSN && beat.System == s.settled.System && max(s.expected, s.settled.Position.Epoch) < n.promised {
		s.expected = n.promised
		n.begin(Op{Kind: OpExpect, Epoch: n.promised, Until: beat.Fork}, func(Result) {})
	}
}

// countOn notes that commits of the promised epoch may rest on this node from now on.
func (n *Node) countOn() {
	s := &n.server
	s.counted, s.spared, s.discarded, s.surveyed, s.offCourse, s.plea = n.promised, 0, 0, 0, 0, Plea{}
	s.stoodDown = stoodDown{}
}

func (n *Node) keepFollowing() {
	s, beat := &n.server, n.upstream()
	switch {
	case s.following < n.promised, n.watch.over && !s.status.Delayed: // a delay is given up only for an election
		n.settle()
	case beat == nil, n.holdsBack(), s.closed() && beat.Streams:
		s.streamed = n.now
	case n.since(s.streamed) <= n.cfg.Patience() || !s.answered.After(s.changed):
	case max(s.status.Flushed.LSN, s.settled.Position.LSN) < beat.Oldest:
		if n.mayRebuild(tooFarBehind) {
			n.settle() // which tells for certain where its log ends
		}
	case s.closed(), n.since(later(s.streamed, s.replayed.moved)) < standbyPatience: // it connects once it has replayed what it holds
	case n.since(later(s.streamed, s.replayed.moved)) < streamPatience:
		s.problem = "the server cannot stream from " + beat.Upstream.Name
	default:
		n.note("restarting the server, which cannot stream from %s", beat.Upstream.Name)
		s.stuck++
		n.stopServer()
	}
}

func (n *Node) rebuild(beat *Heartbeat, why string, upstream Upstream) {
	s := &n.server
	n.note("rebuilding to follow %s: %s", beat.Upstream.Name, why)
	s.state, s.run, s.trusted, s.following, s.status = stopping, n.newID(), false, 0, Status{}
	s.plea, s.offCourse, s.differs, s.stuck, s.stoodDown, s.arrears = Plea{}, 0, 0, 0, stoodDown{}, arrears{}
	if successor, named := n.record.Member(beat.Successor); named {
		upstream.SuccessorAddr = successor.SQLAddr
	}
	n.begin(Op{Kind: OpRebuild, Upstream: upstream}, func(Result) { s.state = loose })
}
