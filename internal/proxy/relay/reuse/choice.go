package reuse

// Choice is what a backend's functions were compiled under.
type Choice struct {
	hash uint64 // zero if none has been
	only *User  // by whom; nil if there have been several
}

// UnknownChoice is one that a transaction has changed, or several.
const UnknownChoice = 1

// IsFreeFor reports whether no other session has had a part in it.
func (c *Choice) IsFreeFor(u *User) bool { return c.hash == 0 || c.only == u }

func (c *Choice) is(hash uint64) bool { return c.hash == hash && hash != UnknownChoice }

// Note adds what a session has run under.
func (c *Choice) Note(u *User, hash uint64) {
	if u.leftTraces = true; c.hash == 0 {
		*c = Choice{hash, u}
	}
	if c.only != u {
		c.only = nil
	}
	if c.hash != hash {
		c.hash = UnknownChoice
	}
}
