package relay

// ownLink is the Link of a session whose client is the relay itself.
type ownLink struct {
	r      *Relay
	output []byte // from the session, not yet looked at
}

// Write keeps the output for the end of the turn.
func (l *ownLink) Write(p []byte) { l.output, l.r.hubNews = append(l.output, p...), true }

// Lend is Write.
func (l *ownLink) Lend(p []byte) { l.Write(p) }

// Buffered is zero: the relay takes everything at once.
func (l *ownLink) Buffered() int { return 0 }

// Pause does nothing, nor do Resume, CloseWrite and Close: there is no socket.
func (l *ownLink) Pause()      {}
func (l *ownLink) Resume()     {}
func (l *ownLink) CloseWrite() {}
func (l *ownLink) Close()      {}

// Abort has the relay notice that the session has ended.
func (l *ownLink) Abort() { l.r.hubNews = true }
