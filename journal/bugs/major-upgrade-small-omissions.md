# `pg-upgrade` ended group access, had no room for origins, and gave outdated advice

Status: fixed
Cases: `rehearsal_names_no_lost_slot`

Found by a tester, a model.

**How it showed.** The new data directory was 0700. With eleven subscriptions, 17 to 18 asked for `max_active_replication_origins`, which 17 does not know. The printed `vacuumdb` replaced the statistics that 18 keeps by coarser ones.

**Cause.** Each was written for the releases before 18, or for `initdb`'s defaults.

**Fix.** `initdb` gets `--allow-group-access` if the old directory had it. The new `postgresql.conf` gets room for the subscriptions and ten more; raising it only for `pg_upgrade` would have moved the failure to the first start. From 18 on, the advice has `--missing-stats-only`.

**Test.** The case has the first and the last. `TestSubscriptionsGetRoomForTheirOriginsFrom18On` has the second. The tests have no PostgreSQL 17, so that rehearsal was tried by hand.
