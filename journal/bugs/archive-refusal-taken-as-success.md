# A full archive got a hole at a failover

Status: fixed
Cases: `full_archive_gets_hole`

Found by the tester of the operator's tools, a model.

**How it showed.** The archive had room for small files only, and the primary failed over. Once there was room again, a restore ended early and reported success. `holdfast check` found nothing.

**Cause.** A file of an earlier timeline that was refused four times, while others were taken, was marked as archived by the old primary. Those others were the segments
that the agent had switched to find out. Compressed, they were tiny.

**Fix.** No refusal counts as success. The file stays set aside and is offered again after each file that the archive takes, or each minute. The mark stays before it, so every
server keeps the log from there, and `holdfast check` reports an error. The operator can vouch for the file with PostgreSQL's own `.done`. Only `.partial` and `.backup` files, which no restore reads, are given up.

**Wrong guess.** Better evidence, such as a larger file being taken, would still be a guess.

**Cost.** A command that refuses a file which it already has, as `test ! -f ... && cp` does, may need the operator after a failover. So may any careful command, if an epoch that never opened has archived its history file.
The archive goes on meanwhile, but a refused segment holds up to `max_slot_wal_keep_size` of log on every node.

**Tests.** `TestASegmentIsKeptForAsLongAsTheArchiveRefusesIt`. Two tests expected the guess, and now take the operator's step: `TestSkippedEpochsAreArchivedAlsoWhereAnAbandonedOneHasLeftFiles` and `TestABackupIsRestoredToTheLastRowAfterAFailover`.
