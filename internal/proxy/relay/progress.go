package relay

import (
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// progress is how far a session's work has come, as far as a successor must know. It rests on no
// backend, since those end with the process. Its encoding is part of checkpoint.Format. An idle session's is the zero value.
type progress struct {
	active     bool // the session has work
	midRequest bool
	partlyDone bool
	torn       bool        // the client has part of a message
	cut        bool        // input or values that are needed have not been kept
	doom       *wire.Error // the session cannot go on without its backend
	idleSince  time.Time   // by World.Clock; zero during a request
	crashes    uint8       // of processes, while they worked on its present request
	reruns     uint8       // of that request, by successors

	// start is where the transaction began. It can run again from there if it restarts.
	start    place
	restarts bool
	// live is where the client takes the conversation to be.
	live place
	owed bool // it awaits a reply to something before that

	lost                 *wire.Error // these three are as in work
	untold, failedBefore bool

	forgotDraws bool // those of earlier transactions
	goesOn      bool // live is in a Query that has more statements

	ran       bool // a backend has been sent some of the transaction
	acted     bool
	unmarked  bool
	sentWhole bool
	cancelled bool
	unwatched bool // during a terminate, so an operator may have ended its backend, which another run would undo
	// silentAt is when the worker that sent the transaction last did anything. It is zero until that has died.
	silentAt time.Time
	drawn    []uint32 // sequences that it may have advanced
	computed []string // the starts of names that it has computed
	madeNames
	times
	transactionEnd
}

// transactionEnd is what is known of the transaction's end.
type transactionEnd struct {
	doubt           control.Doubt // if marked, uncovered or locking
	locking         bool          // its backend may live on with locks, which another run would meet
	marked          bool          // its commit has been sent, behind a marker
	proven          bool
	uncovered       bool // it may take effect where no marker shows it
	onlyOutside     bool // and yet cannot commit by itself
	doomIfCommitted *wire.Error
	debts           schemaDebts
	parameters      []byte // the ParameterStatus messages for what its commit changes

	replied    bool   // reply is all that the client is owed if it has committed, or else if rolledBack
	rolledBack bool   // by the client
	onlyRead   bool   // see listenerOnlyRead
	reply      []byte // up to the ReadyForQuery
	statements []byte // the changes that the reply tells of
}

// place is a cursor.
type place struct {
	unread int // the length of the input from here on

	inScript, stopped bool
	script            []byte // nil if nothing more of it is to run
	next, total       int

	skip, block, inherited bool
	status                 byte
	begin                  []byte
	isolation              effects.Isolation
	savepoint              *block.Savepoint
}

func (p *progress) append(dst []byte) []byte {
	backlogged, silent := !p.backlog.Empty(), !p.silentAt.IsZero()
	dst = checkpoint.AppendFlags(dst, p.active, p.midRequest, p.partlyDone, p.torn, p.cut, p.restarts, p.owed, p.untold, p.failedBefore,
		p.ran, p.acted, p.unmarked, p.cancelled, p.marked, p.proven, p.uncovered, p.replied, p.rolledBack, p.debts.changed, p.debts.setBack, p.debts.met, p.locking, p.unwatched,
		p.onlyOutside, p.sentWhole, len(p.computed) > 0, p.forgotDraws, p.goesOn, p.onlyRead, backlogged, silent)
	if dst = appendError(dst, p.doom); !p.active {
		return checkpoint.AppendTime(dst, p.idleSince)
	}
	if dst = p.live.append(appendError(append(dst, p.crashes, p.reruns), p.lost)); p.restarts {
		dst = p.start.append(dst)
	}
	dst = checkpoint.AppendUint(dst, len(p.drawn))
	for _, oid := range p.drawn {
		dst = checkpoint.AppendUint(dst, oid)
	}
	dst = checkpoint.AppendTexts(checkpoint.AppendTexts(dst, p.made), p.mayMake)
	if p.mayCommit() {
		dst = appendError(appendDoubt(dst, &p.doubt), p.doomIfCommitted)
	}
	if p.replied {
		dst = checkpoint.AppendBytes(checkpoint.AppendBytes(dst, p.reply), p.statements)
	}
	if dst = p.debts.append(dst); p.locking && !p.mayCommit() {
		dst = appendDoubt(dst, &p.doubt)
	}
	if dst = checkpoint.AppendTime(checkpoint.AppendBytes(p.times.append(dst), p.parameters), p.idleSince); len(p.computed) > 0 {
		dst = checkpoint.AppendTexts(dst, p.computed)
	}
	if backlogged {
		dst = p.backlog.Append(dst)
	}
	if silent {
		dst = checkpoint.AppendTime(dst, p.silentAt)
	}
	return dst
}

func (o *transactionEnd) mayCommit() bool { return o.marked || o.uncovered }

func appendDoubt(dst []byte, d *control.Doubt) []byte {
	dst = checkpoint.AppendBytes(checkpoint.AppendBytes(checkpoint.AppendBytes(dst, d.Backend.Node), d.Backend.Database), d.Token)
	for _, n := range [...]uint64{d.Backend.Epoch, uint64(d.Backend.PID), uint64(d.Backend.Started), d.From.Epoch, uint64(d.From.LSN)} {
		dst = checkpoint.AppendUint(dst, n)
	}
	return dst
}

func readDoubt(r *checkpoint.Reader) (d control.Doubt) {
	d.Backend.Node, d.Backend.Database, d.Token = r.Text(), r.Text(), r.Text()
	d.Backend.Epoch, d.Backend.PID, d.Backend.Started = r.Uint(), uint32(r.Uint()), int64(r.Uint())
	d.From = control.Position{Epoch: r.Uint(), LSN: control.LSN(r.Uint())}
	return d
}

func (p *progress) read(r *checkpoint.Reader) {
	var computes, backlogged, silent bool
	r.Flags(&p.active, &p.midRequest, &p.partlyDone, &p.torn, &p.cut, &p.restarts, &p.owed, &p.untold, &p.failedBefore,
		&p.ran, &p.acted, &p.unmarked, &p.cancelled, &p.marked, &p.proven, &p.uncovered, &p.replied, &p.rolledBack, &p.debts.changed, &p.debts.setBack, &p.debts.met, &p.locking, &p.unwatched,
		&p.onlyOutside, &p.sentWhole, &computes, &p.forgotDraws, &p.goesOn, &p.onlyRead, &backlogged, &silent)
	if p.doom = readError(r); p.active {
		p.readWork(r)
	}
	if r.More() { // as below
		p.idleSince = r.Time()
	}
	if computes {
		p.computed = r.Texts()
	}
	if backlogged {
		p.backlog.Read(r)
	}
	if silent {
		p.silentAt = r.Time()
	}
}

func (p *progress) readWork(r *checkpoint.Reader) {
	p.crashes, p.reruns, p.lost = uint8(r.Uint()), uint8(r.Uint()), readError(r)
	if p.live.read(r); p.restarts {
		p.start.read(r)
	}
	for range r.Count() {
		p.drawn = append(p.drawn, uint32(r.Uint()))
	}
	p.made, p.mayMake = r.Texts(), r.Texts()
	if p.mayCommit() {
		p.doubt, p.doomIfCommitted = readDoubt(r), readError(r)
	}
	if p.replied {
		p.reply, p.statements = r.Bytes(), r.Bytes()
	}
	if p.debts.read(r); p.locking && !p.mayCommit() {
		p.doubt = readDoubt(r)
	}
	if r.More() { // an earlier release's record ends here
		p.times.read(r)
		p.parameters = r.Bytes()
	}
}

// input returns how much of the latest input a successor needs.
func (p *progress) input() int {
	if p.restarts {
		return max(p.start.unread, p.live.unread)
	}
	return p.live.unread
}

func (at *place) append(dst []byte) []byte {
	dst = checkpoint.AppendUint(checkpoint.AppendFlags(dst, at.inScript, at.stopped, at.skip, at.block, at.inherited), at.unread)
	if dst = append(dst, at.status); at.inScript {
		dst = checkpoint.AppendUint(checkpoint.AppendUint(checkpoint.AppendBytes(dst, at.script), at.next), at.total)
	}
	if !at.block {
		return dst
	}
	dst = checkpoint.AppendUint(checkpoint.AppendBytes(dst, at.begin), int(at.isolation))
	for sp, depth := at.savepoint, 0; sp != nil; sp, depth = sp.Outer, depth+1 {
		if depth == maxKeptSavepoints {
			sp = &block.Savepoint{Name: block.AnySavepoints}
		}
		dst = checkpoint.AppendBytes(append(dst, 1), sp.Name)
	}
	return append(dst, 0)
}

func (at *place) read(r *checkpoint.Reader) {
	r.Flags(&at.inScript, &at.stopped, &at.skip, &at.block, &at.inherited)
	if at.unread, at.status = int(r.Uint()), byte(r.Uint()); at.inScript {
		at.script, at.next, at.total = r.Bytes(), int(r.Uint()), int(r.Uint())
	}
	if !at.block {
		return
	}
	at.begin, at.isolation = r.Bytes(), effects.Isolation(r.Uint())
	for next := &at.savepoint; r.Uint() != 0; next = &(*next).Outer {
		*next = &block.Savepoint{Name: r.Text()}
	}
}

func appendError(dst []byte, e *wire.Error) []byte {
	if e == nil {
		return append(dst, 0)
	}
	dst = append(dst, 1)
	for _, field := range [...]string{e.Severity, e.Code, e.Message, e.Detail, e.Hint, e.Routine} {
		dst = checkpoint.AppendBytes(dst, field)
	}
	return dst
}

func readError(r *checkpoint.Reader) *wire.Error {
	if r.Uint() == 0 {
		return nil
	}
	return &wire.Error{Severity: r.Text(), Code: r.Text(), Message: r.Text(), Detail: r.Text(), Hint: r.Text(), Routine: r.Text(), Cause: string(replay.WorkerDied)}
}

func appendUnheard(dst []byte, u *dialogue.Unheard) []byte {
	if u == nil {
		return append(dst, 0)
	}
	dst = checkpoint.AppendBytes(checkpoint.AppendBytes(append(dst, 1), u.Shape), u.Start)
	return appendError(checkpoint.AppendFlags(dst, u.Alone, u.WentOn), u.Loss)
}

func readUnheard(r *checkpoint.Reader) *dialogue.Unheard {
	if r.Uint() == 0 {
		return nil
	}
	u := &dialogue.Unheard{Shape: r.Text(), Start: r.Bytes()}
	r.Flags(&u.Alone, &u.WentOn)
	u.Loss = readError(r)
	return u
}
