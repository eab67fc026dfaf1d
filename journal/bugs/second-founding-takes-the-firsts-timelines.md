# A restore or an upgrade that was done over took the first try's timelines

Status: fixed
Cases: `restore_after_kept_trial_spoils_backups`, `snapshot_adopted_twice_restores_the_first`, `upgrade_after_undo_stops_the_archive`

Found by a tester, a model.

**How it showed.** A new backup of the second cluster restored 1 row of 21, or the first cluster's rows, with no error. `holdfast check` exited with 0.

**Cause.** A founding added 100 to its database's timeline, and took that to be free. The same database gives the same sum. Nothing asked the archive unless there was a `restore_command`, and that search ended at the gap before a kept trial or an upgrade.

**Fix.** A founding [claims its timelines in the archive](../timeline-claims.md), and goes higher until a claim holds. Keeping a trial claims too, and is refused if that fails. A refused history file of the current epoch is an error of `holdfast check`.

**Cost.** The placeholders are stored before the promotion, and no longer behind it. With pgBackRest, on three cores shared by five clusters, the survivor served 6.6 s after its agent's start, in one run. An archive that fails now keeps an adopted database from opening.

**Test.** The three cases, and `operators_steps_keep_the_backups`, which plays an operator's steps in a seeded order.
