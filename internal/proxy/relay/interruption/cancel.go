package interruption

import "time"

// Cancel is a client's wish that a request stop, which outlasts the attempt that it has hit.
// A request is named by when it began. Zero names none.
type Cancel struct {
	owed time.Duration // the request whose cancel has to wait
	sent time.Duration // the one whose backend was signalled
}

// PutOff notes that it cannot be carried out yet.
func (c *Cancel) PutOff(request time.Duration) { c.owed = request }

// TakeUp notes that one which was put off is being carried out.
func (c *Cancel) TakeUp() { c.owed = 0 }

// Signal notes that all has been done that the backend allows.
func (c *Cancel) Signal(request time.Duration) { c.sent = request }

// Lapse notes that it has come too late, and is not for what follows.
func (c *Cancel) Lapse() { *c = Cancel{} }

// Restart follows an attempt that is thrown away. A cancel has hit only that, and is owed again.
func (c *Cancel) Restart(request time.Duration) {
	if c.Asked(request) {
		c.owed = request
	}
}

// Owed reports whether a request's has been put off.
func (c *Cancel) Owed(request time.Duration) bool { return request != 0 && c.owed == request }

// AnyOwed reports whether any has, since the last was taken up.
func (c *Cancel) AnyOwed() bool { return c.owed != 0 }

// Signalled reports whether its backend has been.
func (c *Cancel) Signalled(request time.Duration) bool { return request != 0 && c.sent == request }

// Asked reports whether its client has asked for it to stop.
func (c *Cancel) Asked(request time.Duration) bool { return c.Owed(request) || c.Signalled(request) }
