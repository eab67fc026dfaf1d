package takeover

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

// Progress is how far a session's work has come, as far as a successor must know. It rests on no
// backend, since those end with the process. Its encoding is part of checkpoint.Format. An idle session's is the zero value.
type Progress struct {
	Active     bool // the session has work
	MidRequest bool
	PartlyDone bool
	Torn       bool        // the client has part of a message
	Cut        bool        // input or values that are needed have not been kept
	Doom       *wire.Error // the session cannot go on without its backend
	IdleSince  time.Time   // by World.Clock; zero during a request
	Crashes    uint8       // of processes, while they worked on its present request
	Reruns     uint8       // of that request, by successors

	// Start is where the transaction began. It can run again from there if it restarts.
	Start    Place
	Restarts bool
	// Live is where the client takes the conversation to be.
	Live Place
	Owed bool // it awaits a reply to something before that

	Lost                 *wire.Error // these three are as the relay has them
	Untold, FailedBefore bool

	ForgotDraws bool // those of earlier transactions
	GoesOn      bool // live is in a Query that has more statements

	Ran       bool // a backend has been sent some of the transaction
	Acted     bool
	Unmarked  bool
	SentWhole bool
	Cancelled bool
	Unwatched bool // during a terminate, so an operator may have ended its backend, which another run would undo
	// SilentAt is when the worker that sent the transaction last did anything. It is zero until that has died.
	SilentAt time.Time
	Drawn    []uint32 // sequences that it may have advanced
	Computed []string // the starts of names that it has computed
	MadeNames
	Times
	End
}

// End is what is known of the transaction's end.
type End struct {
	Doubt           control.Doubt // if marked, uncovered or locking
	Locking         bool          // its backend may live on with locks, which another run would meet
	Marked          bool          // its commit has been sent, behind a marker
	Proven          bool
	Uncovered       bool // it may take effect where no marker shows it
	OnlyOutside     bool // and yet cannot commit by itself
	DoomIfCommitted *wire.Error
	Debts           SchemaDebts
	Parameters      []byte // the ParameterStatus messages for what its commit changes

	Replied    bool   // reply is all that the client is owed if it has committed, or else if rolledBack
	RolledBack bool   // by the client
	OnlyRead   bool   // it has committed, and has only read
	Reply      []byte // up to the ReadyForQuery
	Statements []byte // the changes that the reply tells of
}

// Place is one in the conversation with the client.
type Place struct {
	Unread int // the length of the input from here on

	InScript, Stopped bool
	Script            []byte // nil if nothing more of it is to run
	Next, Total       int

	Skip, Block, Inherited bool
	Status                 byte
	Begin                  []byte
	Isolation              effects.Isolation
	Savepoint              *block.Savepoint
}

func (p *Progress) append(dst []byte) []byte {
	backlogged, silent := !p.Backlog.Empty(), !p.SilentAt.IsZero()
	dst = checkpoint.AppendFlags(dst, p.Active, p.MidRequest, p.PartlyDone, p.Torn, p.Cut, p.Restarts, p.Owed, p.Untold, p.FailedBefore,
		p.Ran, p.Acted, p.Unmarked, p.Cancelled, p.Marked, p.Proven, p.Uncovered, p.Replied, p.RolledBack, p.Debts.Changed, p.Debts.SetBack, p.Debts.Met, p.Locking, p.Unwatched,
		p.OnlyOutside, p.SentWhole, len(p.Computed) > 0, p.ForgotDraws, p.GoesOn, p.OnlyRead, backlogged, silent)
	if dst = appendError(dst, p.Doom); !p.Active {
		return checkpoint.AppendTime(dst, p.IdleSince)
	}
	if dst = p.Live.append(appendError(append(dst, p.Crashes, p.Reruns), p.Lost)); p.Restarts {
		dst = p.Start.append(dst)
	}
	dst = checkpoint.AppendUint(dst, len(p.Drawn))
	for _, oid := range p.Drawn {
		dst = checkpoint.AppendUint(dst, oid)
	}
	dst = checkpoint.AppendTexts(checkpoint.AppendTexts(dst, p.Made), p.MayMake)
	if p.MayCommit() {
		dst = appendError(appendDoubt(dst, &p.Doubt), p.DoomIfCommitted)
	}
	if p.Replied {
		dst = checkpoint.AppendBytes(checkpoint.AppendBytes(dst, p.Reply), p.Statements)
	}
	if dst = p.Debts.append(dst); p.Locking && !p.MayCommit() {
		dst = appendDoubt(dst, &p.Doubt)
	}
	if dst = checkpoint.AppendTime(checkpoint.AppendBytes(p.Times.append(dst), p.Parameters), p.IdleSince); len(p.Computed) > 0 {
		dst = checkpoint.AppendTexts(dst, p.Computed)
	}
	if backlogged {
		dst = p.Backlog.Append(dst)
	}
	if silent {
		dst = checkpoint.AppendTime(dst, p.SilentAt)
	}
	return dst
}

// MayCommit reports whether the transaction may take effect, or may have.
func (o *End) MayCommit() bool { return o.Marked || o.Uncovered }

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

func (p *Progress) read(r *checkpoint.Reader) {
	var computes, backlogged, silent bool
	r.Flags(&p.Active, &p.MidRequest, &p.PartlyDone, &p.Torn, &p.Cut, &p.Restarts, &p.Owed, &p.Untold, &p.FailedBefore,
		&p.Ran, &p.Acted, &p.Unmarked, &p.Cancelled, &p.Marked, &p.Proven, &p.Uncovered, &p.Replied, &p.RolledBack, &p.Debts.Changed, &p.Debts.SetBack, &p.Debts.Met, &p.Locking, &p.Unwatched,
		&p.OnlyOutside, &p.SentWhole, &computes, &p.ForgotDraws, &p.GoesOn, &p.OnlyRead, &backlogged, &silent)
	if p.Doom = readError(r); p.Active {
		p.readWork(r)
	}
	if r.More() { // as below
		p.IdleSince = r.Time()
	}
	if computes {
		p.Computed = r.Texts()
	}
	if backlogged {
		p.Backlog.Read(r)
	}
	if silent {
		p.SilentAt = r.Time()
	}
}

func (p *Progress) readWork(r *checkpoint.Reader) {
	p.Crashes, p.Reruns, p.Lost = uint8(r.Uint()), uint8(r.Uint()), readError(r)
	if p.Live.read(r); p.Restarts {
		p.Start.read(r)
	}
	for range r.Count() {
		p.Drawn = append(p.Drawn, uint32(r.Uint()))
	}
	p.Made, p.MayMake = r.Texts(), r.Texts()
	if p.MayCommit() {
		p.Doubt, p.DoomIfCommitted = readDoubt(r), readError(r)
	}
	if p.Replied {
		p.Reply, p.Statements = r.Bytes(), r.Bytes()
	}
	if p.Debts.read(r); p.Locking && !p.MayCommit() {
		p.Doubt = readDoubt(r)
	}
	if r.More() { // an earlier release's record ends here
		p.Times.read(r)
		p.Parameters = r.Bytes()
	}
}

// InputNeeded returns how much of the latest input a successor needs.
func (p *Progress) InputNeeded() int {
	if p.Restarts {
		return max(p.Start.Unread, p.Live.Unread)
	}
	return p.Live.Unread
}

func (at *Place) append(dst []byte) []byte {
	dst = checkpoint.AppendUint(checkpoint.AppendFlags(dst, at.InScript, at.Stopped, at.Skip, at.Block, at.Inherited), at.Unread)
	if dst = append(dst, at.Status); at.InScript {
		dst = checkpoint.AppendUint(checkpoint.AppendUint(checkpoint.AppendBytes(dst, at.Script), at.Next), at.Total)
	}
	if !at.Block {
		return dst
	}
	dst = checkpoint.AppendUint(checkpoint.AppendBytes(dst, at.Begin), int(at.Isolation))
	for sp, depth := at.Savepoint, 0; sp != nil; sp, depth = sp.Outer, depth+1 {
		if depth == MaxSavepoints {
			sp = &block.Savepoint{Name: block.AnySavepoints}
		}
		dst = checkpoint.AppendBytes(append(dst, 1), sp.Name)
	}
	return append(dst, 0)
}

func (at *Place) read(r *checkpoint.Reader) {
	r.Flags(&at.InScript, &at.Stopped, &at.Skip, &at.Block, &at.Inherited)
	if at.Unread, at.Status = int(r.Uint()), byte(r.Uint()); at.InScript {
		at.Script, at.Next, at.Total = r.Bytes(), int(r.Uint()), int(r.Uint())
	}
	if !at.Block {
		return
	}
	at.Begin, at.Isolation = r.Bytes(), effects.Isolation(r.Uint())
	for next := &at.Savepoint; r.Uint() != 0; next = &(*next).Outer {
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

// SchemaDebts is what a worker would have done between a commit and its reply, and its successor must.
type SchemaDebts struct {
	// The fleet has yet to hear that the transaction has changed the schema, or called setval.
	Changed, SetBack bool
	// Met says that some of its statements may have run new definitions. Unless they prove harmless, the session ends.
	Met          bool
	Texts, Names []string // of those, and what they depend on
}

// Announcement is what the fleet is to hear. The dead worker may not have known yet what had changed. hasOIDs says that the server's sequences have those.
func (d *SchemaDebts) Announcement(hasOIDs bool) control.SchemaChange {
	return control.SchemaChange{Changes: effects.Changes{All: d.Changed}, Setval: d.SetBack && hasOIDs}
}

func (d *SchemaDebts) append(dst []byte) []byte {
	if d.Met {
		dst = checkpoint.AppendTexts(checkpoint.AppendTexts(dst, d.Texts), d.Names)
	}
	return dst
}

func (d *SchemaDebts) read(r *checkpoint.Reader) {
	if d.Met {
		d.Texts, d.Names = r.Texts(), r.Texts()
	}
}
