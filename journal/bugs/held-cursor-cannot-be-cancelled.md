# The query of a cursor WITH HOLD could not be cancelled

Status: fixed
Cases: `held_cursor_cannot_be_cancelled`

**Found by** the tester of the clients, a model. It ran for 8 s after two cancel requests.

**Cause.** It runs within the commit, and the agent signals no running backend that holds its guard: that could cut short its wait for the standbys.

**Fix.** A commit that has written nothing, or runs while the fleet holds, takes a second lock that allows the signal. That is one more statement in its packet.

A block that both writes and declares such a cursor has the fleet hold for its commit, which costs it about two round trips.

**Test.** The transcripts `a-busy-held-cursor-is-cancelled` and `a-busy-held-cursor-is-cancelled-after-a-write`.
