// Package netloop drives many connections from one goroutine.
package netloop

import (
	"context"
	"errors"
	"net"
	"time"
)

// Handler is told what happens on a connection, always on the loop.
type Handler = interface {
	Receive(p []byte)
	Drained()
	Closed()
}

var errPending = errors.New("netloop: not built yet")

type Loop struct{}
type Conn struct{}

// ListenOption tunes a listener.
type ListenOption int

// ReusePort lets several processes listen on one port.
const ReusePort ListenOption = 1

func New() (*Loop, error)                                                { return nil, errPending }
func (l *Loop) Run(ctx context.Context, turn func() time.Duration) error { return errPending }
func (l *Loop) Post(f func())                                            {}
func (l *Loop) Adopt(nc net.Conn, h Handler) (*Conn, error)              { return nil, errPending }
func (c *Conn) Write(p []byte)                                           {}
func (c *Conn) Buffered() int                                            { return 0 }
func (c *Conn) Pause()                                                   {}
func (c *Conn) Resume()                                                  {}
func (c *Conn) Close()                                                   {}
func (c *Conn) Abort()                                                   {}
func (c *Conn) CloseWrite()                                              {}
func Listen(addr string, options ...ListenOption) (net.Listener, error)  { return nil, errPending }
func Dial(ctx context.Context, network, addr string) (net.Conn, error)   { return nil, errPending }
