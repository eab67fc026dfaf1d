# A change that is undone under a statement

Status: fixed for DDL that is announced (`change_undone_under_a_statement`). Narrowed for a function that nobody announces or reads (`unannounced_change_is_read_back`).
Open if that makes a custom setting which nothing else names (`unannounced_change_undone_at_once`).

A function was replaced, and put back, while one statement ran on the primary. If the statement called the definition between the two,
the session silently lacked the setting, lock or temporary table that it made. It was found in a race of short reads with DDL that flipped a definition, and ea48181 has it too.

**Cause.** `judgedAgain` compared the statement's first analysis with that of the newest catalog. They were equal, so nothing was read back.

**Fix.** A statement is judged by each state of the catalog since it was sent, and is taken to have done what any of them says. So is a commit whose backend was lost.

| Part | Why |
|---|---|
| A proxy keeps up to 256 states, for as long as a running statement is older than they are | One that has outlived more, and whose objects have changed, is taken to have done anything |
| An earlier state is analysed apart from the caches | They give an old analyzer the answers of a later one |
| A changed function counts even if the statement no longer reaches it | The old body of its caller may still have been running. This was a second form: replace `f` so that it does not call `g`, then `g` |
| Before a change may commit, the agent reads what the other announced changes have come to | It reads a direct change in the background, and the next could have hidden it |

A statement that meets no change pays for one more slice in its attempt. The counts of `test/cost` are the same.

The first idea was to read the backend back whenever a stamp had moved. That cannot find a custom setting, since no view lists those, and only the lost definition has its name.

## A change that nobody announces

Without the event trigger, a definition can come and go between two readings of the agent's. A function's unit has its row's `xmin`, so the proxy does learn that the
function was written, though not how often or to what. A direct `GRANT` on it, which the trigger lets pass, looks the same.

Nine sessions called a function for 4 s while it was changed up to ten times a second: PostgreSQL 18, single runs on a busy machine, so only the counts mean anything. None got an error.

| A statement that meets such a change | Newly pinned by `GRANT` | By a replacement with no trigger | Result |
|---|---|---|---|
| Goes by the states that were read | 0 | 0 | It loses what the unread definition left |
| [Has its backend read back](../../experiments/unread-definitions) | 0 | 0 | The case passes: it keeps settings, advisory locks and temporary tables, though not a seed. But its later reads of an unset custom setting get 55000 |
| [Is taken to have done anything](../../experiments/unread-definitions) | 9 | 9 | It keeps its backend for good |
| **Has it read back, with only the custom settings that something names** | 0 | 0 | It keeps all that the second does, but for a custom setting that no stored code and no client has named by then. No read is refused, and the simulation passes |

The second broke the simulation's promises. In the scene "a function comes to take a lock, and nobody is told", a plain read of `app.tenant` got 55000 22 times.
So one `GRANT` could fail the row security of sessions that had done nothing unusual. With the third, one deployment pins every caller of a busy function, which can use up the pool.
The fourth is kept. It costs one reading of the backend, for each statement that ran while its function was changed unannounced.

### Counting commits

The second would do no harm if only a change that was undone set it off. So [the trail was made to count](../../experiments/unread-definitions) each object's commits between two readings.
With no trigger, a function was changed eight times in each way. These are the readings that found it changed:

| The change | Quiet server | After 20 MB of log |
|---|---|---|
| One replacement | 8 counted one commit | 8 had no count |
| Replaced and put back | 8 counted more | 8 had no count |
| Replaced, `REVOKE`, `GRANT` | 8 counted more, 1 one | 8 had no count |

So an ordinary deployment looks just like a change that is undone: the invalidations are the same. And a server that is written to has no count unless its agent reads all of its log, all the time, through a backend.
A proxy that skips a state would need the counts of each, too. The refusals would be those of the second attempt, for nearly the same deployments. It was not kept.

### What is left

It needs a definition that stands only between two readings, in a database without the trigger, or on a proxy that cannot reach the agent.
A function's must also set the seed, or make a custom setting that nothing has named.
By reading, a view, default or trigger that is put back in that time leaves its unit as it was, so no attempt would notice it.

A worker that inherits a commit from a dead one has only the newest catalog, so [it acquits none that has met two changes](inherited-commit-meets-two-changes.md). By reading, a table that only a replaced body uses is not followed as its functions are.
