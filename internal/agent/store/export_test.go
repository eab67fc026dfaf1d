package store

import "context"

// StateReader stays with the server that runs now.
func (e *Embedded) StateReader() func(context.Context) State {
	server := e.etcd.Load().Server
	return func(ctx context.Context) State { return e.state(ctx, server) }
}

const FirstSnapshot = firstSnapshot
