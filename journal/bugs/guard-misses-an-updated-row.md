# A replay's guard misses a new row that was then updated

Status: fixed
Cases: `replay_deletes_a_row_inserted_and_updated`

**Found by** the tester of the core, a model. A hidden `DELETE` by key was replayed onto a row that another client had inserted after it, and then updated.

**Cause.** Only a new key matters to such a write, so only the inserter became a suspect. [The guard](../narrower-refusals.md#by-row) knows a row by its `xmin`, which the update had replaced.

**Fix.** Once a transaction has any suspect, every unseen commit that touched a guarded table is one. It costs a 40001 where those pass 1,024.

**Test.** `TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged`.
