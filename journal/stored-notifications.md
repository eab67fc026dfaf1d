# Listeners beside a trigger that notifies

**Decision.** A commit whose stored code may have notified ends with a notification that names its xid. After a failover the listeners go on if the last such commit to survive is one that the hub has had, whether it had passed that on or was holding it.
Where a notification was really lost they still get 08006.

## The problem

A job queue in PL/pgSQL lost its listener in seven failovers of seven. There were three causes, and we had known only of the last.

1. The hub had heard the commit, but could not tell. A trigger's notification names no transaction, and the proof by pings takes 20 to 250 ms, and needs a moment in which nobody has the lock for notifying.
2. With asynchronous commits, which such a queue turns on by itself, notifications wait in the proxy for the quorum. They were dropped with their backend, though their commits had survived.
3. The commit survived while it was waiting for the standbys. Its notifications were then only in the old primary's memory.

## Options

| Option | Verdict |
|---|---|
| Match notifications to commits by their sender's PID | Unsound. Nothing shows where one transaction's end, or that a commit had none |
| Sign off every commit that may notify | The sign-off takes the server's one lock for notifying until the standbys answer. A trigger that seldom notifies would have all its table's writes commit one by one |
| **Sign off as many as keep that lock for a quarter of the time** | Chosen, for 1. Only the last commit needs its own. It costs one statement in the commit's packet, at most 1,000 times a second for each proxy |
| **Give the agent the xids of the sign-offs that were held** | Chosen, for 2. It answers with the last that has survived, and the hub passes on what it had up to there. An older agent ignores them, and refuses as before |
| The writer's backend listens too | Argued only. It covers a hub that is slow, but not 3, and costs a `LISTEN`, an `UNLISTEN` and a transaction for each commit |
| `trace_notify` | Gives the channel, and not the payload |
| A schema with its own `pg_notify` ahead of `pg_catalog` | Argued only. Every first run would change its search path and plan again. `NOTIFY`, a qualified call and a function's own path pass it by |
| Redefine `pg_catalog.pg_notify` in SQL | [It works](../experiments/logged-notify), since the planner inlines the body, and would end 3 for that function. Not shipped: it changes a built-in function in every database, for good; a call that is not inlined is silently not logged; `NOTIFY` passes it by; and it cost a bare insert 1 to 18% |

We looked once more for a way to end 3, and all of these were only argued.

| Option | Verdict |
|---|---|
| Prove from the WAL that no commit which may have notified is unaccounted for | That is what a claim does already. In 3 there is such a commit, and the listener needs its payload, which no surviving byte has |
| Acknowledge the writer only when every hub has its notification | The commit survives whether it was acknowledged or not |
| Fork the new primary ahead of that commit | Later commits have been acknowledged, and the standbys have replayed it |
| Prepare the transaction, and learn the payload before it commits | A transaction that has notified cannot be prepared, and nothing shows a pending notification |
| Run the trigger again on the new primary, and roll back | It needs the statement's old and new rows and all that the code read. A rolled-back transaction sends nothing |
| Commit each such transaction asynchronously, and hold its reply | The hub then usually hears before the standbys do, as in 2. It narrows the gap, but a slow hub still loses the race |

## What each change gained

Eight writers on two proxies insert jobs at random times, and a trigger notifies of each. PostgreSQL 18 as 1+2, two clusters on four cores of a busy machine. Listeners that were ended, in ten crashes, one run each:

| Jobs a second | Before | With sign-offs | And with what was held |
|---|---|---|---|
| 20 | 3 | 1 | Not run |
| 100 | 9 | 4 | 0 |
| 480 | 9 | 8 | 3 |

Every listener that went on had each stored job's notification once, and no other.

**Tests.** `heard_trigger_ends_listeners`, and `TestHeldNotificationsArePassedOnAsFarAsTheirCommitsHaveSurvived`. `triggers_notification_ends_listeners` is cause 3, and stays open.
