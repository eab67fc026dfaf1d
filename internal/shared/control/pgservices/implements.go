package pgservices

import "holdfast/internal/shared/control/server"

// The server finds these by type assertions, and silently does without one whose method has changed.
var _ interface {
	server.Configurable
	server.Contested
	server.Ending
	server.Keyed
	server.Policed
	server.Reserver
	server.Subscriber
	server.TerminateCounter
	server.Triggered
	server.Witness
} = (*Services)(nil)
