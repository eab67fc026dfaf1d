# A trial of a backup took rows from the real cluster's subscription

Status: fixed
Cases: `trial_takes_the_subscriptions_rows`

Found by the tester of the operator's tools, a model.

**How it showed.** At a switchover, the trial's worker took the publisher's slot. The real cluster went on with 21 of 31 rows.

**Cause.** An adoption left the backup's subscriptions enabled, as PostgreSQL's own recovery does.

**Fix.** It disables them, with a warning, if the database [may be a trial](trial-passes-for-a-restore.md). The manual's plain server starts no workers.

**Cost.** After a real restore with a new secret, the operator must enable them. The publisher keeps their rows meanwhile.

A trial with its source's secret has [an entry of its own](trial-without-addresses.md).

[A command has since replaced these guesses](../founding-inherits-nothing.md).

**Test.** `trial_inherits_nothing_until_told`.
