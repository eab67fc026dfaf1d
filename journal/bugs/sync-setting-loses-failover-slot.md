# `sync_replication_slots = on` lost a failover slot

Status: fixed

**Found by** a tester of the operator's tools, a model, with the case `sync_setting_loses_failover_slot`, which passes now and is not kept.

**How it showed.** After that `ALTER SYSTEM`, no standby got a copy of a new slot, and `holdfast check` had no warning.

**Cause.** It outranked the agent's line in `slots.conf`, and PostgreSQL's worker then shut out the agent's copying.

**Fix.** The agent undoes it (`outranked` in `postgres/overrides.go`). Check warns of a standby that lacks a copy for any reason.

**Cost.** None.

**Test.** `TestWhichOverridesAreShared`. The warning has no test in CI.
