# `pg-upgrade` reported success though it had lost something

Status: fixed
Cases: `upgrade_drops_subscribed_rows`, `rehearsal_names_no_lost_slot`

Found by a tester, a model.

**How it showed.** A subscription from 15 came through without its tables. Once enabled, it confirmed every change and stored none. From 17 to 18, an index on `lower(name)` missed a row, of which `pg_upgrade` had warned. The rehearsal named no lost slot, and physical slots went without a word.

**Cause.** The command looked only for logical slots, in a copy that in a rehearsal has none, and dropped the output of a program that succeeded.

**Fix.** Slots and subscriptions that would be lost, and each warning of `pg_upgrade --check`, are refusals until `--accept` names them. The rehearsal asks the primary. An accepted subscription is deleted from the copy's catalog, since `DROP SUBSCRIPTION` would reach the publisher.

**Not built.** Writing `pg_subscription_rel` and the origin into the new cluster would keep the subscription. That is what `pg_upgrade` does from 17 on, with checks of its own.

**Test.** The cases, and `TestAWarningOfPgUpgradeStopsTheUpgradeUntilItIsAccepted`. The tests have no PostgreSQL 17, so the real warning was tried by hand.
