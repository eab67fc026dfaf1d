# Some trials passed for a real restore, and wrote to the archive

Status: fixed
Cases: `trial_with_the_secret_takes_the_archive`, `upgrade_trial_writes_to_the_archive`

Found by the developers.

**How it showed.** After a trial with the real cluster's secret, while that was stopped, a restore had 0 of 20 later rows. A trial of a major upgrade left 102 history files in the real archive.

**Cause.** [The check](trial-takes-over-the-archive.md) took a source that did not answer to be gone, and did not run on an upgraded database.

**Fix.** Silence no longer counts. The new cluster must have one of the source's addresses, or the operator must delete the backup's list of them, as the error says.
An upgraded database whose source archived gets the same check, and the manual's script copies that list.

**Turned down.** To ask for that step at every restore would stop each script that restores in place. The real cluster cannot notice a trial afterwards: it need have no `restore_command`,
and an `archive_command` that skips a file which exists refuses nothing.

**Cost.** A restore on new addresses that keeps the archive takes one more step.

**Limit.** [A later fix](trial-without-addresses.md) covers a trial with the source's addresses on another network, and a backup with no list.
From reading, the source's archive passes for another if it has no history file and lacks the backup's first segment.

[A command has since replaced these guesses](../founding-inherits-nothing.md).

**Tests.** The cases, `TestACopyInheritsNothingWithoutAnOrder` and `TestAnUpgradedDatabaseInheritsNothingWithoutAnOrder`.
