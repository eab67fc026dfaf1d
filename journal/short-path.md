# The proxy's thread

**Decision.** A turn reads from every server and from 32 clients. A read's progress on a replica takes no checkpoint. An ordinary statement leaves out the checks that cannot bear on it.
Ordinary reads in a stack share one Sync. The aims of twice PgBouncer's reads, its rate on writes, and 120 µs for an operation of the `app` mix are **missed**.

## The problem

On one core a prepared point read cost as much as through PgBouncer, which makes twice the sends. The rules and checkpoints ran 64,000 instructions for it, in 640 functions of which none had 2%.
With 1,000 clients a turn began all their requests, each with a `work` of 4.7 KB, and the time outside the kernel doubled.

## How it was measured

Times are of pgbench at scale 24 through one pooler core, with 24 backends. The clients and PostgreSQL 18 as 1+2 shared three more cores, which often bound the rate, so we compare the pooler's CPU for each transaction.
Runs are 2 s and alternate. The machine was busy with other work, and **one build's runs differ by up to a third**.

Counts do not vary. They are Cachegrind's for `BenchmarkRequest`, as the difference between 250 rounds and 50, and include about 1,500 of the benchmark's own. It had first to be mended: it spent most of its time on empty turns, and took no checkpoints.

## What each change gains

| Instructions for a request | Prepared | Extended | Simple | Single write |
|---|---|---|---|---|
| Before | 64,478 | 70,555 | 50,871 | 68,707 |
| No checkpoint of a read's progress, and cheaper ones | 55,446 | | | |
| The short path, with a step that fits in registers | 46,340 | 52,233 | 37,639 | 60,044 |
| A token is signed once | 45,790 | 51,632 | 37,097 | 55,240 |

| µs of the proxy for a prepared read, each run | 64 clients | 1,000 clients |
|---|---|---|
| Unbounded turns | 33.4, 35.8 | 48.8 |
| 128 clients a turn | | 48.6 |
| **32 clients a turn** | 29.2, 34.3 | 28.4 |
| Unbounded, and huge pages for the heap | 31.2, 38.5 | 52.4 |
| Unbounded, and 300 µs between polls | 28.6, 34.8 | |
| *A later sitting:* 32 clients a turn | 34.2, 33.2 | 27.8, 32.1 |
| With the three changes of the first table | 36.3, 35.3 | 26.7, 34.9 |
| **With one Sync too** | 26.8, 35.7 | 24.9, 27.4 |
| The servers' µs in those last two rows | 65, 72 and 43, 68 | 42, 58 and 31, 31 |

We expected 29% fewer instructions to show in the time, and they are lost in the noise. Checkpoints fell from 8.6% of the profile to 5.0%, and `enter` hardly moved. A request's code is about 150 KB, five times the
first-level cache, and each system call displaces it. What was left out was mostly code that the same request had just run.

PgBouncer had one run of each, in another sitting: 35 µs for a read with 64 clients, 38 with 1,000, 322 for TPC-B and 57 for a single update. Ours ended at 27 to 36, 25 to 27, and 411.
So by CPU we carry 1.0 to 1.3 times its reads with 64 clients, about 1.5 times with 1,000, and 0.8 of its TPC-B. The other protocol modes, `oltp` and single updates were not timed again.

## The floor

In the last profile of 64 readers, the kernel had 17 µs of 31. Sends were 12, nearly all to clients, and much of that is the waking of the receiver. Reads and the wait were 3.
PgBouncer took 35 in all, so twice its rate leaves **nothing for the rules**. With 1,000 clients the stacks are full, the kernel has 11 µs, and the rules would have to shrink from 14 to 8.

On TPC-B the kernel has 263 µs of 411, and PgBouncer needs 322 in all. Each statement is one read and one send on each side, and the wait is 6%. There is no call left to save,
since a client waits for each reply. To draw level, the rules would have to shrink from 148 µs to 60.

## A bounded turn

The prototype put the clients in an epoll set within the main one, which costs a lone client one more call for each request. Now one poll finds all that are ready, and those over 32 wait in a list.
While that has any, a second set with only the servers is polled. A light load makes the same calls as before.

No deadline sees the time in the socket. So the list is taken whole once its input may be 100 ms old, and refusals are sent 500 ms early. A cancel has it taken whole first.
This is also what cured the size of `work`: 32 of them fit in the cache, so it was not split.

## The short path

| Option | |
|---|---|
| A lane of its own for repeated reads, with no `work` | Not built. It alone could reach the floor, and would be a second copy of the rules for freshness, cancels, failovers and checkpoints |
| Remember the verdict of `enter` by statement, settings, catalog and backend | Not built. Any other session's statement changes the backend's state, so only a benchmark would hit it |
| **Judge the statement once, and leave out the checks that are for other kinds** | It holds for blocks and for sessions whose settings differ. The checks of the session and the backend still run at each checkout |

The verdict is kept with the analysis, and so goes with the text, the catalog and the search path. It lists what a statement may have, so a new field of the analysis rules the short path out until someone adds it.
One schedule in eleven of each simulation runs again on the full path, and must send the same bytes. `-compare-every 1` does so for all.

## One Sync

A Close of the unnamed portal stands in for each read's Sync. With nothing there, the next session could execute that portal.
A read keeps its Sync if it reads the clock, runs a user's code, names a portal, is a Query or has run before. After an error all in the stack run again, and that backend shares no Sync for a second.
No reply shows which read is slow, so a slow stack is moved whole, where the one in front used to stay.

The first version let a read share its Sync after the backend had been given its settings. The simulations passed. The drill's `app` mix found three inserts with another session's time zone:
a server reports a parameter only at a Sync, so the session had taken the backend's last zone for its own. Such a read now keeps its Sync, so sessions whose settings differ gain little.

## What is left

- Gathering ([`experiments/short-path`](../experiments/short-path)) gained 3% to 14%, within the noise, and adds its sleep to every statement of a block that holds locks. It was not adopted.
- The `app` mix at 2,000 a second took 326 µs an operation before the first table's changes and 277 after, in one run each. It was still warming up, and its servers were short of CPU.
