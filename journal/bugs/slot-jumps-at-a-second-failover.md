# A slot jumped ahead at a second change of primary

Status: fixed
Cases: `slot_jumps_at_a_second_failover`

**Found by** the developers, [by reading](slot-jumps-under-its-reader.md), and shown by a tester, which is a model. After a crash a consumer was sent updates 1 to 8 of 80 again. After a switchover it got no more, and kept the eighth value.

**Cause.** The other standby's copy was further on than the new primary's slot. A copy never goes back, and it still counted.

**Fix.** Before it opens, an epoch lists in the log where each inherited slot resumes. A copy beyond that counts only once its standby has seen the primary's slot come as far. A standby asks for the slot to be advanced only if it was level with the last primary, since a restart clears the statistics that tell whether anything has been sent.

**Turned down.** To have the standby mark its copy when it finds it ahead. That needs no entry in the log, and fails if the second crash comes before it has asked.

**Cost.** If the second change comes first, a switchover is refused, and a failover to that standby drops the slot.

**Test.** The case, and `TestACopyThatIsAheadOfItsPrimaryCountsOnceTheConsumerHasCaughtUp`.
