package currval

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

var sqlSettleDoubted = session.Own(probe.SettleDoubted)

// LendTo gives a backend what Lend returns, for the rest of its transaction.
func (r *Request) LendTo(to exchange.Sender, stmts []effects.Statement, unknown bool) {
	text, doubted := r.Lend(stmts, unknown)
	r.Attempt.Lend()
	if to.Lend(probe.SequenceSetting, text, exchange.Support); doubted != "" && r.Analyzer.RunsDo() {
		to.Lend(probe.DoubtedSetting, doubted, exchange.Support)
		to.Run(sqlSettleDoubted, exchange.Support)
	}
}
