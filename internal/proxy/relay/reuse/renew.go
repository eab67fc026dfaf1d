package reuse

// A session whose reset no backend has seen is another session from then on, as far as its code may have left plans or settings on one.

// formerUser stands for what such a session was.
var formerUser = new(User)

// Renew follows that reset, and reports whether the backends must Disown the user.
func (u *User) Renew() (known bool) {
	known, u.leftTraces = u.leftTraces, false
	return known
}

// Disown makes what the user has left there somebody else's.
func (b *Backend) Disown(u *User) {
	if b.soiledBy == u {
		b.soiledBy = formerUser
	}
	for of := range b.plans.under {
		if under := &b.plans.under[of]; under.only == u {
			under.only = nil
		}
	}
}
