# A standby that had missed two changes of primary never caught up

Status: fixed
Cases: `standby_misses_two_epochs`

**Found by** the tester of the operator's tools, a model. With archiving on, it stayed "catching up" for good.

**Cause.** A promotion renames the last segment to `.partial`, and with two forks in one segment a sender needs the old name. Each refused request showed as streaming for a moment, which reset the wait for a restart and a rebuild.

**Fix.** For that wait, a standby streams only if it receives the primary's own epoch, or has flushed more.

**Cost.** Such a node is back after a minute and a comparison of its files.

**Test.** `TestAStandbyThatOnlySeemsToStreamAnEarlierEpochIsRebuilt`.
