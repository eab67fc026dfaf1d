# `SET CONSTRAINTS` keeps a snapshot that the proxy took too early

Status: open
Cases: `reset_then_set_constraints_then_lock`

**Found by** a tester of the clients, a model.

**How it shows.** With a custom setting in the startup packet, a repeatable read block runs `RESET ALL`, `SET CONSTRAINTS` and `LOCK`. Its query misses a commit from before the lock.

**Cause.** `setAgain` in `relay/restore.go` takes the snapshot, and counts on starting over later. After `SET CONSTRAINTS` the block cannot.

**Tried.** Starting over ahead of `SET CONSTRAINTS`. It made the case pass, but had no tester and no full test run, so it is not in the product.
