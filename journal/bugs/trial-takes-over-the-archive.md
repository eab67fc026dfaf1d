# A trial of a backup led the real cluster's restores astray

Status: fixed
Cases: `trial_takes_over_the_archive`

Found by a reviewer of the code, a model.

**How it showed.** A cluster was founded on a backup, with the real one's `agent.settings`. A later restore of the real cluster succeeded without its last rows.

**Cause.** The trial archived history files 100 timelines ahead, and a restore follows the latest.

**Fix.** The adoption stops if the database may be a trial and its archive may be the source's. It may be a trial if the agent's role has another secret's password, or if a server of the source still answers at an address
that the backup lists. The archive is another only if some `restore_command` finds either the source's history or a test file that `archive_command` has just stored, and not both.
An adoption that archives nothing also withdraws the recovery's history file, in case archiving is turned on later.

**Wrong guess.** Comparing the text of the two commands would prove nothing: pgBackRest's is the same for any repository, and differs by the data directory for one.

**Cost.** A real restore that keeps the archive must use the old secret at first. Each former node that is silent delays it by 2 s.

**Limit.** A trial that shares the secret, against the manual, and cannot reach the source looks like a real restore. So does a trial of a major upgrade, whose history files leave a gap and so lead no restore.

**Test.** `TestATrialOfABackupKeepsOutOfItsSourcesArchive`.
