# A subscription never got past a publisher's long transaction

Status: fixed
Cases: `subscription_times_out_for_ever`

Found by the tester of the operator's tools, a model.

**How it showed.** The apply worker timed out after 10 s, and each successor began the same transaction again. The operator could not raise the limit.

**Cause.** `wal_receiver_timeout = 10s` was on every server's command line, for the standbys' sake. Apply workers obey it too, and a busy publisher speaks only every 30 s.

**Fix.** It is part of a standby's role. A primary has PostgreSQL's 60 s, or what `agent.settings` says. `ALTER SYSTEM` would outrank the role, so the agent undoes it for this setting. It now also does so for
`wal_receiver_status_interval`, with which a new primary keeps its subscriptions from confirming too early.

**Cost.** A subscription notices a dead publisher after 60 s, as on a plain server.

**Tests.** `TestAStandbysTimeoutDoesNotBindAPrimarysSubscriptions`, `TestOverridesWithOddNamesAreSharedOrUndone`.
