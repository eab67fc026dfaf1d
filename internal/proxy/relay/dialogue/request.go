package dialogue

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/wire"
)

// Request is the client's present one. The zero value is a client between requests.
type Request struct {
	underWay   bool // the client has yet to be sent a ReadyForQuery
	partlyDone bool // it has committed something
}

// InheritedRequest is one as a checkpoint has it.
func InheritedRequest(underWay, partlyDone bool) Request { return Request{underWay, partlyDone} }

func (q *Request) UnderWay() bool   { return q.underWay }
func (q *Request) PartlyDone() bool { return q.partlyDone }

// Begin follows any message that is part of one.
func (q *Request) Begin() { q.underWay = true }

// TakeEffect follows something of it that no error can undo.
func (q *Request) TakeEffect() { q.partlyDone = true }

// TellDoubt follows an 08007, which says all that the client needs to know of what has taken effect.
func (q *Request) TellDoubt() { q.partlyDone = false }

// End follows its ReadyForQuery.
func (q *Request) End() { *q = Request{} }

// Word returns what the client may be told in place of an error of the proxy's.
// Once part of its request has committed, any other would invite it to run all of it again.
func (q *Request) Word(e *wire.Error) *wire.Error {
	ownState := e.Code == failure.CodeNotRunnable && e.Routine == "" // it fails a block as a server's error would, but no server gives it
	if !q.partlyDone || e.Code == failure.CodeOutcomeUnknown || failure.ServerWouldGive(e) && !ownState {
		return e
	}
	return failure.PartlyDone(e)
}
