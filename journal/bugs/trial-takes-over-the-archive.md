# A trial of a backup led the real cluster's restores astray

Status: fixed
Cases: `trial_takes_over_the_archive`

Found by a reviewer of the code, a model.

**How it showed.** A cluster was founded on a backup, with the real one's `agent.settings`. A later restore of the real cluster succeeded without its last rows.

**Cause.** The trial archived history files 100 timelines ahead, and a restore follows the latest.

**Fix.** The adoption stops if the database may be a trial and its archive may be the source's. It may be a trial if the agent's role has another secret's password, or if a server of the source still answers at an address
that the backup lists. The archive is another only if the `restore_command` in `agent.settings` finds a test file that `archive_command` has just stored, and neither the source's history nor the backup's first segment.
An adoption that archives nothing also withdraws the recovery's history file, in case archiving is turned on later.

**Wrong guesses.** A tester, a model, got two trials past a first rule, and each cost a restore all its 20 rows. One restored from a copy of the archive, where the backup's own command found no test file.
The other's source had an archive with no history file, as after a move or expiry by age.
Comparing the text of the two commands would prove nothing: pgBackRest's is the same for any repository, and differs by the data directory for one.

**Cost.** A real restore that keeps the archive must use the old secret at first, and one with a new secret and archive needs that `restore_command`. Each former node that is silent delays it by 2 s.

**Limit.** [Some trials look like a real restore](trial-passes-for-a-restore.md).

[A command has since replaced these guesses](../founding-inherits-nothing.md).

**Test.** `TestACopyInheritsNothingWithoutAnOrder`.
