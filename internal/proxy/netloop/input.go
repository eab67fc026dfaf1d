package netloop

import "time"

// Unread reports whether the socket has input that a later turn will deliver.
func (c *Conn) Unread() bool {
	link, able := c.link.(keepable)
	return able && c.state == open && !c.paused && hasInput(link.descriptor())
}

// HadAllInputBy reports whether the kernel vouches that nothing has reached the socket since t.
func (c *Conn) HadAllInputBy(t time.Time) bool {
	link, able := c.link.(keepable)
	if !able || c.state != open {
		return false
	}
	came := inputCame(link.descriptor(), 0)
	return !came.IsZero() && !came.After(t)
}
