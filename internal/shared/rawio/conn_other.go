//go:build !linux || race

package rawio

import "net"

// Conn changes nothing here. The race detector needs the ordinary calls, by which it orders a read after its write.
func Conn(c net.Conn, err error) (net.Conn, error) { return c, err }

// Apart is Conn here.
func Apart(c net.Conn, err error) (net.Conn, error) { return c, err }

// SetApart does nothing here.
func SetApart(net.Conn) error { return nil }

// Receive waits for input, and appends it to dst.
func Receive(c net.Conn, dst []byte) ([]byte, error) { return appendRead(c, dst) }

// Lend returns at once here.
func (d *Desk[Guest]) Lend(net.Conn, Guest) {}
