# A trial with its source's secret is not noticed if the backup lists no addresses

Status: open
Cases: `trial_without_addresses_takes_rows`

**Found by** the developers. The trial's subscription confirmed a row, and the real cluster went on without it.

**Cause**, by reading: only a cluster that archives writes `holdfast.archived.by`, and commit e453cbd never did. So [the check](trial-passes-for-a-restore.md) has nobody to ask.

**Fix.** None has been tried. The file also says that an archive is owed its log, so other clusters would need a second list. To take every backup with no list for a trial would disable a real restore's subscriptions.

**Test.** The case, as an expected failure.
