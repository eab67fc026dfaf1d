package exchange

import "holdfast/internal/shared/wire"

// AwaitsReady reports whether only a ReadyForQuery ends the replies to a message of that type.
func AwaitsReady(kind byte) bool {
	return kind == wire.Sync || kind == wire.Query || kind == wire.FunctionCall
}

// Flight is what one attempt has under way on its backend.
type Flight struct {
	pending  int  // messages that the backend has yet to answer
	asked    int  // of those, the client's own
	open     bool // extended messages have been sent since the last ReadyForQuery
	implicit bool // and among them an Execute, whose transaction a Query may not end
	drain    bool // nothing more is sent until none is pending
	copying  bool // the backend takes the data of a COPY
}

func (f *Flight) Pending() int   { return f.pending }
func (f *Flight) Asked() int     { return f.asked }
func (f *Flight) Open() bool     { return f.open }
func (f *Flight) Implicit() bool { return f.implicit }
func (f *Flight) Draining() bool { return f.drain }
func (f *Flight) Copying() bool  { return f.copying }

// Sent follows a message of that type.
func (f *Flight) Sent(kind byte, role Role) {
	if f.pending++; role == Client {
		f.asked++
	}
	f.open = !AwaitsReady(kind)
	f.implicit = kind == wire.Execute || f.implicit && f.open
}

// Answered follows the last reply to one, or an error that has skipped it.
func (f *Flight) Answered(role Role) {
	if f.pending--; role == Client {
		f.asked--
	}
}

// Committed follows a COMMIT of the proxy's, which ends the transaction of the Executes before it.
func (f *Flight) Committed() { f.implicit = false }

// Drain has nothing more sent until all is answered, and GoOn follows what was then decided.
func (f *Flight) Drain() { f.drain = true }
func (f *Flight) GoOn()  { f.drain = false }

// BeginCopy follows a CopyInResponse.
func (f *Flight) BeginCopy() { f.copying, f.drain = true, true }

// EndCopy follows the end of the data, or any error. drain says that what comes next must wait for the outcome.
func (f *Flight) EndCopy(drain bool) { f.copying, f.drain = false, drain }
