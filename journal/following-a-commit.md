# Sending a write behind a commit

## The problem

With a fixed budget, a write keeps its backend for two round trips: one to the standbys, and one between the server and the
proxy, during which the backend is idle. On separate machines, with 48 backends and writers queued, 21 of them were idle at any
moment. [Letting the proxy wait for the standbys](commit-wait.md) had lost on the mix, so we looked for the idle half.

## Options

| Option | What became of it |
|---|---|
| Stack writes as reads are stacked | Not built. A read behind a slow one is run elsewhere, but a write that has been sent cannot be taken back. Behind a row lock it could wait for ever, for a transaction whose application is waiting for it. We [found a way](stacking-writes.md) later, for commits that do not wait |
| Send the next write, and keep its commit back until its turn | Not built. It can be withdrawn, but its commit then pays the same idle round trip, with its row locks held |
| Merge several clients' statements into one transaction | Not built. They would share `now()`, errors and deadlocks, which applications can see |
| Follow only a commit that can no longer wait for a lock | Built |

The proxy already has an autocommit statement's reply flushed before its commit starts. That reply proves that the statement has
all its locks, and arrives half a round trip into the commit, so the follower gets there about when the backend comes free.

One thing can still block: a deferrable constraint or trigger, which runs at the commit. Django makes every foreign key
deferrable, so this is common. The catalog now says which statements can leave one, and their commits are not followed. Running
`SET CONSTRAINTS ALL IMMEDIATE` first would let those in too, for two or three more statements in each transaction; we did not try it.

## The numbers

Single UPDATEs with Zipf keys in a closed loop, a second:

| | PgBouncer | Not following (`stack_depth = 1`) | Following |
|---|---|---|---|
| One busy machine, 1.5 ms round trips from `experiments/slow-loopback`, 8 backends, three runs | 1,476 (1,365-1,510) | 1,249 (1,095-1,284) | 1,700 (1,545-1,817) |
| Separate machines, 1+6, 48 backends, one run | 6,612 | 6,140 | 7,626 |
| The same, 400 backends | 15,400 | | 14,900 |

We expected up to 1.7x, and got 1.24x to 1.36x over not following, or 1.15x PgBouncer. The backends did fill: 0.4 of 48 were idle,
against 21. But the wait for the standbys grew from 3.5 to 5 ms as more commits shared it. With 400 backends the primary's network and
its lock on the list of waiting commits are the limit, and there is nothing to gain.

## What it costs

Two sessions' fates now meet on one connection. Each case is in the simulation or in `test/commit`:

- If the leader's marker fails, or somebody cuts its wait for the standbys short, it needs its backend again. The connection is
  then given up, and both commits are resolved as after a cut. That can give the follower an 08007 that it would not have had.
- A cancel for the follower waits for its turn, and one for the leader is dropped, as it is for any commit.
- A leader whose client leaves must not take the connection with it, which is what happened to an abandoned commit before.
- `lastval` is read after the leader's commit, when the backend has already been promised to the follower. Who owns the values is noted at the hand-over.

The simulation passed 3,000 schedules with 76,000 followed commits, and a reader who had not written the rule still found two holes.
We had listed the effects that pin a session, but `set_config('seed', ...)` pins without any of them. The leader then stayed on the
backend beside its follower, and its next statement committed the follower's open transaction. The rule now asks the function that
decides on the pin, in place of a list of its own. And a leader whose client reads slowly has its backend paused, so the follower's
answer waited for that client. The simulation has neither pins nor slow readers.
