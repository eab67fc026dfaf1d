package relay

var placementFates = []fated{
	{byItsParts, "queuing: clock; Clock: waits arrivals; attempt: exposures; routing: plan; work: singly; queuing: turn; Session: place carried seen; Client: preamble; quarantine: hold vouch; arrivals: latest; waits: waited earlier; placement: needs avoid", ""},
	{summedUp, "Sight: upTo reign", "seen primary"},
	{derived, "Sight: floor reader", "the successor's ticket is later than any of its commits, and it counts its own readers"},
	{summedUp, "preamble: waited waiting whole; waits: request upTo; waited: total queued", "waitingSince"},
	{summedUp, "Client: heldAt; arrivals: earlier request behind since until; batch: at size", "waitingSince backlog"},
	{summedUp, "Clock: began", "began"},
	{derived, "Clock: due", "it is a reading of the process's own clock"},
	{summedUp, "Train: joined", "start live"},
	{summedUp, "Plan: read; quarantine: released", "doubt marked proven uncovered locking replied"},
	{derived, `placement: opener givenAll cursorUnfit; Avoidance: reasons missed evicted; Plan: surveyed onlyReads prepares short callsCode lone; Turn: servedFor; queuing: request alias; Train:
		joinable; routing: stalled replica seat timed overran sentAt queued first shape`, "another run finds its backend by the same checks"},
	{safelyLost, "Attempt[holdfast/internal/proxy/relay.exposed]: exposure sending", "the agent keeps an exposure until its backend is gone"},
	{safelyLost, "Singly: left; Place: since", "they choose among ways that are all right"},
	{safelyLost, "Respite: owed due timedOut; Displacement: showsData signalled", "they steer a wait for a lock, which ends with its backend"},
	{safelyLost, "Read: fresh hopeful node replayed probe quorumAt unprovable; routing: schemaThen; Hold: heldAt lastHold holdFor waitedBefore; Vouch: vouchedBy owesRound arrival", "they hold output back, and a successor sends it only with a verdict"},
	{safelyLost, "Block: locked over changes opener count ranAt decided locking asked detached ran; attempt: delegate", "they steer a run that is over"},
}
