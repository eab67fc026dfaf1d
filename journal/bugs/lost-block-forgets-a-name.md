# A lost block's setting read as NULL

Status: fixed
Cases: `lost_block_forgets_a_name`

**Found by** a tester, a model, after a worker's death. The case shows it at a failover too. PostgreSQL keeps a custom setting's name through a rollback, and row security can rest on the difference between NULL and empty.

**Cause.** A name that a statement may have skipped was dropped if the transaction had left nothing, though its client had seen that statement run. And a replay forgot even the sure names of the first attempt, which showed if it failed before it came to them.

**Fix** (`relay/madenames.go`). A transaction keeps the names of its attempts. When a block is lost, the sure ones are the session's, and a read that could tell the others from NULL gets 55000.

**Wrong guess.** At first all of an earlier attempt's names became unknown. The simulation refused that 55000 for a plain `SET`.
