# A slot that was dropped and made again came back at its namesake's position

Status: fixed
Cases: `remade_slot_goes_back`

**Found by** a reviewer of the code, a model. After a switchover the consumer got a row that its new copy of the table had already.

**Cause.** The listing kept the entry of any slot of that name, unless it had seen the name missing, and it looks ten times a second. A switchover compared only names.

**Fix.** An entry is kept only for a slot whose directory has a mark, which goes with the slot. A standby also reports where its youngest slot began.
For a crash that is not enough, since the standbys may not have the new entry. So the gate holds a process that makes a logical slot, at the line that PostgreSQL logs then, until the quorum has the listing.

**Cost.** While a server has failover slots, making any logical slot takes up to 0.3 s more, and waits for the agent and the quorum.

**Left.** The gate knows such a process by the first 8 kB of its command. A slot that a function makes, or that is made under a gate of an earlier release, can still give way to its namesake at a crash within 0.1 s, or while replication stalls.
A consumer that has begun to stream from the new slot is safe in those cases too.

**Test.** `TestASlotThatIsMadeAgainIsNotItsNamesake` in `internal/agent/postgres`.
