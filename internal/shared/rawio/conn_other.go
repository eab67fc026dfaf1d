//go:build !linux || race

package rawio

import "net"

// Conn changes nothing here. The race detector needs the ordinary calls, by which it orders a read after its write.
func Conn(c net.Conn, err error) (net.Conn, error) { return c, err }
