# Waiters make way

## The problem

A statement keeps its backend while it waits for a lock. The pool predicted which statements would wait, by shape and by table, and kept its last backend from those.
Each prediction had a remainder: a burst of reads, a server too slow for the 50 ms in which the agent was asked, and many shapes on one row.
With XA the remainder was a deadlock. A prepared transaction has locks and no backend, its waiters had every backend, and `COMMIT PREPARED` got 08007 for ever.

## The rule

React. When a queue has stood still for 100 ms, or the proxy has been over its share for that long, the node's agent lists who waits for a lock.
The youngest waiters that can start over are cancelled, and take the path that a slow stacked write already had: a rollback, and another turn.
Nothing is asked or counted until somebody is starved.

A waiter can start over if a rollback undoes all of it, its client has seen no reply but to a `SET`, and it has waited for longer than it had worked, or worked for under a second.
It must also be read committed, read no value of a sequence, and have no timeout that the proxy cannot keep: [each of those was a bug](bugs/a-second-run-meets-the-first.md).

A block that has written before it waits cannot. For those, what ends a wait has one backend beyond the share.

## Options

| For the waiters that cannot start over | Why not |
|---|---|
| Keep the last backend of each share from every block | Ordinary work pays: a budget of N serves fewer than N blocks, and fewer again with each proxy |
| Fail the youngest with 40001, as the server would in a deadlock | It keeps the budget exact, but gives an error where a direct connection has none |
| Replay a block that has only read | What it read is often the row that it waits for, so the replay would differ |
| Have the agent run `COMMIT PREPARED` | It is a connection beyond the budget too, and needs the client's rights and the proxy's announcements again |
| A spare for any request outside a block | Bystanders would gain, but the budget would be passed whenever a lock is held for a second |
| **A spare for what ends a wait** | Chosen. It lasts for one request, within the 50 connections that `max_connections` has beyond the budget |

None of the others was built.

## What failed

- The spare first went to any `COMMIT PREPARED` that had waited for a second. A simulation with one backend in an idle block then passed its share, with nobody waiting for a lock. Now the agent must have seen a waiter, of any proxy.
- Displaced requests first went among those that had been passed. Once their second of rest was over they were the oldest, and took each backend that the next displacement freed. They now have a queue of their own, which is served last.
- Thirty counts of an altered table on 12 backends delayed a count of another table by 4 to 5 s. The guess was a slow shape. It was the rule for tables, which took `count`, and the name that stands for all operators, for the locked table. With only relations counted it takes 0.05 s.
- A block that made way after a `SET` did not note its client's place. If it was then cancelled in the queue, the session went on outside the block. Only a block with replies to repeat shows that, and a stacked write never has any.

## What stays

The rules for bursts are gone. Those for a common shape and for a locked table stay: they also hold back blocks that could not start over, and spare bystanders the 100 ms.
A request that they hold back now displaces a waiter after a second, so a write to another row no longer waits for the hot one.

Thirty clients on 8 backends, in seven forms of request, ran for 40 s against locks held for 90 to 250 ms, so that cancels raced with the locks' ends.
With two replicas and with none there were 222 and 328 cancels, no error, and each of about 3,770 writes took effect once.
With three failovers and three workers killed, the counts of two more runs were exact too.

## Blocks that have only made settings

A pool with autocommit off leaves each connection after `BEGIN` and `SET search_path`. Such a block has no snapshot, lock or xid.
After 100 ms of idleness, and only while somebody else wants a backend, it is rolled back and keeps its journal. Its next request replays that.
Answering the `SET` in the proxy was the other way, but only a server can check the value and report its spelling.

## Room that is kept for others

A proxy asked the budget's keeper for its busy backends and its queue. Idle backends that its own rules would not move did not count, so with 27 of 40 in use one more request fitted the share on paper, and got 53300.
Now a line that is starved asks for more than the share. And a backend that has idled for 2 s goes to any queue that has stood still for 250 ms, even from the successor's reserve. 39 blocks open on a budget of 40; the slowest waits 3 s.
