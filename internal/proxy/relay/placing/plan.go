package placing

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/effects"
)

// Plan is what the survey has made of an attempt. The zero value is of one that has yet to be surveyed, and counts as a write.
type Plan struct {
	surveyed  bool
	onlyReads bool // it is one batch of proven reads
	read      bool // and is not distrusted
	short     bool // it may be stacked, as far as the survey can tell
	prepares  bool // it runs nothing, so the statements that it names may be writes
	callsCode bool // of a user's
	lone      bool // the request is one plain write and nothing else
}

// Survey looks over the whole request, to see whether it is nothing but proven reads, or one plain
// write. It also finds the attempt's train. It returns false if the session must wait first.
func (p *Plan) Survey(of Statements, req *Request, avoid *Avoidance, train *Train) bool {
	p.read, p.short, p.callsCode, train.joinable = false, false, false, 0
	v := surveyor{Request: *req, of: of, read: req.MayBeRead && !req.InBlock && avoid.reasons&noRead == 0, short: !avoid.Distrusted()}
	v.onlyPrepares = v.read && req.PrimaryBusy && req.Simple == nil && !req.HasPortals && req.First != nil && !effects.ProvenReads(req.First.Statements) && runsNothing(req.Input)
	if p.prepares = v.onlyPrepares; req.MayFormTrain && !avoid.trains() && !p.prepares {
		v.mostInTrain = req.StackDepth
	}
	switch {
	case !v.read:
	case req.Simple != nil:
		v.read, v.count = req.AtStart, 1
		v.add(req.Query)
	case !v.batch() || !v.train():
		return false
	}
	p.surveyed, p.onlyReads, p.callsCode, train.joinable = true, v.read && v.count > 0, v.callsCode, v.joinable
	p.read = p.onlyReads && !avoid.Distrusted()
	p.lone = !p.read && !req.InBlock && !req.HasPortals && isLoneWrite(req.First, req.Simple, req.Input)
	p.short = p.read && v.short && !avoid.Stacks() && req.StackDepth > 1
	return true
}

// FailInPlace is for a request in a failed block that no backend has. It goes to the primary, whatever it is.
func (p *Plan) FailInPlace() { p.surveyed, p.read, p.short = true, false, false }

// LeaveSeat follows a backend that would not do, before anything was sent to it.
func (p *Plan) LeaveSeat(at *Seat, avoid *Avoidance) {
	*at, p.short = Alone, false
	avoid.Note(Unfit)
}

// Surveyed reports whether the rest is known.
func (p *Plan) Surveyed() bool { return p.surveyed }

// OnlyReads reports whether the request is one batch of proven reads.
func (p *Plan) OnlyReads() bool { return p.onlyReads }

// Read reports whether it is also sent as one, with no marker.
func (p *Plan) Read() bool { return p.read }

// Admits reports whether a statement may be sent under the plan.
func (p *Plan) Admits(st *effects.Statement) bool { return !p.read || mayBeInRead(st, p.prepares) }

// Short reports whether it is a read that may be stacked, as far as the survey can tell.
func (p *Plan) Short() bool { return p.short }

// CallsCode reports whether it is a read that calls a user's function.
func (p *Plan) CallsCode() bool { return p.callsCode }

// LoneWrite reports whether it is one plain write and nothing else.
func (p *Plan) LoneWrite() bool { return p.lone }

// MayShare is false on the primary for a read that calls a function. One that leaves a stack
// still runs there in its turn, and by then the function may have been made to write.
func (p *Plan) MayShare(onReplica bool) bool { return p.short && (onReplica || !p.callsCode) }

// Kind is what the pool is told.
func (p *Plan) Kind(onReplica bool, avoid *Avoidance) (kind pool.Kind) {
	switch {
	case p.MayShare(onReplica):
		return pool.ShortRead
	case p.read:
		return pool.Read
	case p.lone && avoid.Stacks():
		return pool.Write
	case p.lone:
		return pool.ShortWrite
	}
	return kind
}

// MayStackWrite reports whether the request may share a backend with other writes. They must not be waiting for the standbys.
func (p *Plan) MayStackWrite(avoid *Avoidance, shape *pool.Shape, f *route.Frontier) bool {
	return p.lone && !avoid.Stacks() && shape.Quick() && f.Latest.AsyncBelow != 0 && !f.LogFallsBehind()
}
