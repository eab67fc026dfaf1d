# Patroni's tests failed on a machine that already had PostgreSQL 15.18

Status: fixed
Cases: `TestLogicalSlotsOutliveAnUnseenSwitchoverButNoFailover`, `TestNoConsumerBeginsBeforeItsSlotIsJudged`, `patroni_direct_consumer_has_gap`

**Found by** a model that repeated the first of them on a new machine. Every run failed with 42704 for `output_plugin_libraries`.

**Cause.** All three rest on [that setting](direct-consumer-outruns-the-agent.md), which came in 15.19. `scripts/test` installed PostgreSQL 15 only where there was none.

**Fix.** It upgrades Debian's package if that is older. The demo does not.

**Test.** The three themselves, on such a machine.
