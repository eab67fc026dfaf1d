# A founding used the archive as PostgreSQL never does

Status: partly fixed
Cases: `founding_runs_the_archive_command_at_once`, `founding_skips_a_file_that_fails_twice`, `async_pgbackrest_bars_an_adoption`, `library_upgrade_after_undo_restores_the_first`, `cut_founding_spoils_every_restore`, `pgbackrest_expires_the_claims`, `older_backup_replaces_a_running_cluster`

Found by a tester, a model, in the first version of [the claims](../timeline-claims.md). That had brought in the first four, and the last row below, which `upgraded_cluster_refuses_its_unlogged_rows` showed.

| How it showed | Cause | Fix |
|---|---|---|
| A command with a fixed temporary name never let a restore open | Eight ran at once | One runs at a time |
| Older backups did not restore | A file that failed twice counted as stored | A backup's own `restore_command` decides, and the promotion fails until the file is there. With none, it takes five refusals |
| Asynchronous pgBackRest barred an adoption | It takes only what is marked as ready beside the file | Each offer is marked |
| With a library, a second upgrade restored the first one's rows | The upgrade withdrew its own labels with its earlier WAL | Labels are not withdrawn |
| A lost host left a placeholder as the latest timeline | They were stored upwards | They are stored downwards, so a gap hides them until the last |
| A snapshot that was adopted again took the same timeline | pgBackRest had expired the labels and placeholders | A claim also asks for its epoch's own history |
| `--replace` was silent beside a running cluster | An older backup has no list of servers | It warns that it cannot tell |
| An upgraded cluster with `cp` as its command never opened | The claim demanded a `restore_command` | It opens without a claim, as before |

**What failed.** The first fix took the timeline below the epoch for the claimed one. After a failed promotion they differ, and the archive got a gap.

**Cost.** A founding waits for about 100 runs of each command in turn. That was not timed by itself.

**What is left.** Five refusals prove nothing, the last placeholder still comes before the epoch's history, and expiry can take that history too. No case shows these.
