# Some trials pass for a real restore, and write to the archive

Status: open
Cases: `trial_with_the_secret_takes_the_archive`, `upgrade_trial_writes_to_the_archive`

Found by the developers.

**How it shows.** After a trial with the real cluster's secret, while that was stopped, a restore had 0 of 20 later rows. A trial of a major upgrade left 102 history files in the real archive. Those follow a gap, and so lead no restore.

**Cause.** [The check](trial-takes-over-the-archive.md) knows a trial by another secret or a source that answers, and does not run on an upgraded database.
From reading, it also takes the source's archive for another if that has no history file and lacks the backup's first segment.

**Not tried.** A primary could report a later timeline in its archive, given a `restore_command`. An upgraded database still has the agent's password, which could be compared.
