package relay

// shareIsolation makes the backend's default isolation level the one by which its class's requests are routed.
// A standby's configuration may give another, which does not count.
func (b *Backend) shareIsolation() {
	if c := b.class; !b.replica {
		c.snapshotDefault = b.snapshotDefault
	}
}
