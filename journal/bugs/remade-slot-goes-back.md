# A slot that was dropped and made again came back at its namesake's position

Status: fixed
Cases: `remade_slot_goes_back`

**Found by** a reviewer of the code, a model. After a switchover the consumer got a row that its new copy of the table had already.

**Cause.** The listing kept the entry of any slot of that name, unless it had seen the name missing, and it looks ten times a second. A switchover compared only names.

**Fix.** An entry is kept only for a slot whose directory has a mark, which goes with the slot. A standby also reports where its youngest slot began.
For a crash that is not enough, since the standbys may not have the new entry. So the gate holds a process that makes a logical slot, at the line that PostgreSQL logs then, until the quorum has the listing.

**Cost.** While a server has failover slots, making any logical slot takes up to 0.3 s more, and waits for the agent and the quorum.

**Wrong guess.** The gate first knew such a process by its command, which missed a slot that a function makes. It now reads the slot's state.

**Left.** Until a server is restarted, it has the gate of the release that started it. A crash within 0.1 s can then bring the namesake back, unless a consumer has begun to stream.

**Test.** `TestASlotThatIsMadeAgainIsNotItsNamesake` in `internal/agent/postgres`.
