# With the disk of the server's messages stalled, a statement hangs

Status: partly fixed
Cases: `stalled_log_file_hangs_errors`, `stalled_log_hangs_a_statement` (open)

**Found by** the tester of the operator's tools, a model.

**How it showed.** With only the primary's `agent.dir` frozen, a statement that logged an error hung until the disk thawed. There was no failover.

**Cause.** `server.log` lies there, and nothing watched that disk.

**Fix.** The [trial write to the tables' disks](stalled-tables.md) first touches that file, so the same rules apply. The statement then got its error from the new primary after 31.5 s.

`holdfast check` fails once that write has been under way for 10 s.

**Limit.** For those 30 s statements that log still hang. A shorter limit would replace a primary whose sound disk a checkpoint keeps busy.

**Cost.** Four system calls every 2 s, and no flush.

**Tests.** The case, and `TestAServerLogThatTakesNoWriteCountsAsAStalledDisk` in `internal/agent/postgres`.
