package relay

// askRound comes before a request is sent to the session's backend.
func (s *Session) askRound() {
	s.w.vouchedBy = s.r.rounds.ask()
}

// awaitsRound reports whether a held reply must go on waiting for its round.
func (s *Session) awaitsRound() bool {
	r := s.r
	if r.rounds.stands(s.w.vouchedBy) {
		return false
	}
	_, proven := r.frontier.Proves(s.w.out.Claim)
	r.rounds.awaited = r.rounds.awaited || proven
	return true
}

// releaseConfirmed lets through all that has waited for a round, if it need not any more.
func (r *Relay) releaseConfirmed() {
	q := &r.rounds
	if q.awaited {
		q.awaited = false
		r.releaseSafe()
	}
}
