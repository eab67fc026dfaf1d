# A slot went back at a failover, and then jumped ahead between two polls

Status: fixed
Cases: `slot_jumps_under_its_reader`

**Found by** the tester of change streams, a model, in [a fix](failover-costs-a-slot.md) that had not been released.

**How it showed.** A consumer had polled 80 updates of one row. After a switchover it was sent updates 1 to 8 again, and no more. So it kept the eighth value for good, with no error.

**Cause.** A standby whose copy was further on advanced the new primary's slot whenever that was not active. A slot is not active between two polls, or two connections.

**Fix.** The slot is advanced only while its statistics show that it has sent no transaction on this server.

**Cost.** If a consumer reads part of the way and then stays away, that standby may copy no other slot until it returns.

**Limit.** A second change of primary [could still move the slot ahead](slot-jumps-at-a-second-failover.md).

**Test.** `TestASlotThatHasSentSomethingAgainIsNotAdvanced` in `internal/agent/postgres`.
