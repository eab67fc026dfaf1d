# After a worker's death, the rest of a Query was skipped and reported as done

Status: fixed
Cases: `worker_death_skips_rest_of_query`

**Found by** the developers. The worker was killed during `BEGIN; UPDATE ... RETURNING WITH (NEW AS n) n.v`. The client got `BEGIN` and no error, and its `COMMIT` succeeded without the update.

**Cause.** The checkpoint held the index of the next statement, and the successor split the text anew. Until it has a catalog it does not know the server's version,
so it refuses PostgreSQL 18's grammar and takes the whole text for one statement. Index 1 was then the end. The opposite change could have run statements twice,
and a worker that is given a new analyzer in the middle of a Query relied on the index in the same way.

**Fix.** The index now goes with the number of statements that it counts in, and `script.keepPlace` compares that after every analysis. A text is either cut at its semicolons or left whole, so equal
numbers mean equal splits. If they differ, a Query that had run to its end stays ended, and any other fails with 40001, or 08007 if part of it has committed.
A byte offset would have needed the text to be split for each checkpoint, and a text that the parser refuses still could not be run from there.

**Test.** `TestASuccessorThatSplitsAQueryOtherwiseNeitherSkipsNorRepeats`.
