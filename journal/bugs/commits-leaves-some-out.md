# `holdfast commits` left out commits without saying so

Status: fixed
Cases: `commits_omits_slow_commit`, `commits_never_settles_a_large_commit`

Found by a reviewer of the code, a model.

| How it showed | Cause | Fix |
|---|---|---|
| A commit that took 12 s had no line, so a retry would have doubled it | The walk back through the log ended with the span, and the marker is logged when a commit begins | It goes on until each transaction that committed in the span, or still runs, has shown its marker, or a list of running transactions shows that it had not begun |
| "Not yet" for a transaction that had made 1,500 tables | The scan of a segment went 1 MB into the next, and that commit's record was longer | It goes as far as the first record that has been read |
| A `CALL` that commits, or a prepared transaction, had no line | It has no marker | The transactions that name no client are counted and listed apart |

**Limit.** A proxy's clients among those are named by [another fix](commits-names-no-client-for-some.md).

**Cost.** Usually up to 15 s more of the log is read, and beside a long transaction all since its start.

**Test.** `TestCommitsLeavesOutNothingThatHasCommittedOrStillMay`.
