package tlsrecord

// Suites says of each suite that a Layer takes whether it is one of TLS 1.3.
func Suites() map[uint16]bool {
	all := map[uint16]bool{}
	for id, s := range suites {
		all[id] = s.tls13
	}
	return all
}

func (c *Conn) State() State { return c.layer.State() }

func (c *Conn) Restore(s State) (err error) {
	c.layer, err = New(s)
	return err
}
