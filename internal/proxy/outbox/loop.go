package outbox

import "holdfast/internal/shared/wire"

// Loop is the Link of a session whose client is the relay itself.
type Loop struct {
	stirred *bool
	output  []byte // from the session, not yet looked at
}

// NewLoop returns one that sets stirred whenever there is something to look at.
func NewLoop(stirred *bool) Loop { return Loop{stirred: stirred} }

// Next takes off the oldest message, or returns nil.
func (l *Loop) Next() []byte {
	if len(l.output) == 0 {
		return nil
	}
	msg := l.output[:wire.Size(l.output)]
	l.output = l.output[len(msg):]
	return msg
}

// Output returns all that Next has not taken.
func (l *Loop) Output() []byte { return l.output }

// Write keeps the output for the end of the turn.
func (l *Loop) Write(p []byte) { l.output, *l.stirred = append(l.output, p...), true }

// Lend is Write.
func (l *Loop) Lend(p []byte) { l.Write(p) }

// Buffered is zero: the relay takes everything at once.
func (l *Loop) Buffered() int { return 0 }

// Pause does nothing: there is no socket.
func (l *Loop) Pause() {}

// Resume does nothing.
func (l *Loop) Resume() {}

// CloseWrite does nothing.
func (l *Loop) CloseWrite() {}

// Close does nothing.
func (l *Loop) Close() {}

// Abort has the relay notice that the session has ended.
func (l *Loop) Abort() { *l.stirred = true }
