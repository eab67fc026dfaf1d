# An ordinary failover could cost a healthy consumer its slot

Status: fixed
Cases: `restarted_standby_wins_without_slot`, `winners_crash_drops_every_slot`

**Found by** a reviewer of the code, a model, which saw slots invalidated (`rows_removed`) or gone after failovers, and read the rest. The tester of the operator's tools, a model, wrote the cases.

| Cause | Fix |
|---|---|
| Replay invalidates the copy of a standby that was away, as it must. Under load that copy [was never made again](slot-copy-misses-changes.md) | That fix. For a second after a copy goes, the standby tries ten times as often |
| A vote used the last look at the copies. After a restart there was none, which passed for lacking nothing | The vote reads them, after the end of replay |
| A standby that lacked one new slot ranked with one that lacked all | The vote has their number |
| A winner that died before it listed the slots cost all of them | A listing holds unless a later epoch has opened. A voter has its gate hold consumers beforehand, so none begins in such an epoch |
| PostgreSQL's sync stops at a copy that is ahead of the primary's slot, as a former primary's usually is. If that consumer stayed away, other slots were not copied | The standby advances the primary's idle slot to what the consumer had confirmed, [unless it has been read](slot-jumps-under-its-reader.md) |
| A switchover looked for copies only before it drained the traffic | It looks again afterwards, and holds the traffic up to 1 s for a new slot |
| A new copy of a node waited for `restart_lsn`, which moves every 15 s at best | For 5 s it has the primary log running transactions |
| With too few standbys streaming, consumers went on waiting for the slots last chosen, whoever took those next | They wait for a slot that does not exist |

**Cost.** A query in each vote with `wal_level = logical`. A consumer that connects in the moment in which its slot is advanced is told that it is in use.

**Tests.** In `internal/agent/postgres`: `TestACopyThatReplayInvalidatesIsMadeAgain`, `TestACopyThatIsNotProvedWholeNeitherCountsNorStays`, `TestSlotsOutliveAWinnerOnlyIfItsEpochNeverOpened`, `TestACopyThatIsAheadOfTheNewPrimaryHoldsUpNoOther` and `TestAnAbsentStandbysSlotIsNotAwaited`.
`TestTheStandbyWithMoreSlotsWins` in `internal/cluster`. `TestASlotThatIsMadeDuringASwitchoverIsNotLeftBehind` and `TestTransactionsArriveWholeThroughFailovers` in `test/streams`.
