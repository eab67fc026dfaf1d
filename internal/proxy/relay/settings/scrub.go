package settings

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/probe"
)

var sqlScrub = [...]*session.Statement{
	SQLResetAll, session.Own(probe.Disown), session.Own("CLOSE ALL"), session.Own("UNLISTEN *"), session.Own("DISCARD TEMP"), session.Own("DISCARD SEQUENCES"),
}

var sqlDeallocateAll = session.Own("DEALLOCATE ALL")

// Scrub opens a prelude with what DISCARD ALL does, and reports whether the backend's statements go too.
// They stay unless code may have changed them, and package reuse sees to plans.
func (c *Scope) Scrub() (deallocates bool) {
	for _, st := range sqlScrub {
		c.Sender.Run(st, exchange.Prelude)
	}
	if deallocates = c.Backend.Scrub(c.Analyzer); deallocates {
		c.Sender.Run(sqlDeallocateAll, exchange.Prelude)
	}
	return deallocates
}
