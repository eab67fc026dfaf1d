package simulation

import (
	"holdfast/internal/proxy/relay"
	"holdfast/internal/shared/control"
)

// DialVoter is never called, since these views name no voters. Package relay simulates the rounds.
func (p *proxy) DialVoter(to *relay.Voter, _ control.View, _ string) { p.w.later(to.Closed) }
