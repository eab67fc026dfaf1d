// Package rawio reads and writes sockets without telling Go's scheduler of a system call.
//
// An ordinary call wakes the runtime's monitor thread, which then polls every 20 µs until the process is idle again.
// That is a quarter of the CPU of a process that wakes for one small message at a time. Go's sockets never block, so they need no monitor.
package rawio

import "net"

// Listener returns l with Conn applied to what it accepts.
func Listener(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) { return Conn(l.Listener.Accept()) }
