# `SET CONSTRAINTS` keeps a snapshot that the proxy took too early

Status: fixed
Cases: `reset_then_set_constraints_then_lock`

**Found by** a tester of the clients, a model.

**How it shows.** With a custom setting in the startup packet, a repeatable read block runs `RESET ALL`, `SET CONSTRAINTS` and `LOCK`. Its query misses a commit from before the lock.

**Cause.** `setAgain` in `relay/restore.go` takes the snapshot, and counts on starting over later. After `SET CONSTRAINTS` the block cannot.

**Fix.** The block starts over ahead of any statement that takes no snapshot and would keep it from doing so later, such as `SET CONSTRAINTS` or `NOTIFY`. If its journal has overflowed meanwhile, it gets 40001.

**Options.** Always using `SET` is simpler, but before PostgreSQL 18 it shows the value to everyone who has the same role.

**Test.** `TestAResetOfAStartupSettingTakesNoSnapshot` in `test/protocol`.
