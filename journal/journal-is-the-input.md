# The journal is the client's input, and a replay is a rewind

## Problem

MaxScale's list of fixed bugs is mostly about its replay path disagreeing with its normal path: two
triggers that overlap, a reply discarded as someone else's, state restored in the wrong order. A second
code path that runs only during failures is the least tested code at the worst moment.

## Options

**A record of what was sent to the backend.** It holds that backend's statement names, the settings
difference for that backend, and the old marker. Each would have to be filtered and rebuilt. Not built.

**The client's own bytes.** The input buffer is not trimmed while a transaction is open. A replay sets the
cursor back to the transaction's start and runs the same `step` function. Output goes through the same
`deliver`, which compares digests while any are unmatched, and writes once all are. Checkout, preludes,
statement preparation and a new marker follow from the normal path. A second failure during a replay is
just another rewind.

## What made it work

- **A transaction always ends a segment.** After a COMMIT in the middle of a pipeline the proxy sends a
  Sync of its own and waits. A session then has at most one commit in doubt, and the journal never spans
  two transactions. The price is one round trip for each transaction in a pipeline.
- **Replies are held up to 64 KiB.** An autocommit statement's reply is usually still in the proxy when
  its server dies, so there is nothing to compare, and even `INSERT ... RETURNING id` is rescued.
- **Digests are taken for each write to the client**, with its length. The second run's output is cut at
  the same lengths, so one-shot xxh3-128 is enough, and a result cut in the middle is no special case.
- **No commit is sent while a digest is unmatched.** Otherwise a replay could commit and then find that
  it had diverged.

## Wrong guesses

- The first version replayed as soon as the connection broke. While a killed server's backends are
  dying one by one, that could spend all three attempts on dead connections. A replay now first waits for
  the agent to fence the old backend, or for the next epoch.
- 40001 for a request such as `INSERT; COMMIT; INSERT`, interrupted in its second half, would make a retry
  loop run the first half twice. Any failure after a commit in the same request is 08007.
- A FATAL 57P01 in an unchanged epoch was taken for an operator's `pg_terminate_backend`, and passed on.
  The drill showed that agents send the same signal to the backends of a proxy that is cut off: 37
  sessions were dropped when the partition healed. It is now passed on only if the lease never lapsed.

## How it is checked

`internal/relay` has a seeded simulation on a model server: connections are cut at any byte and the
primary dies at any step. Faults were planted to see whether it can fail. "Answer 57P03 for a commit
that has no verdict" **passed** at first, because crashes rarely fell between a commit and its reply,
and outages rarely outlasted the hold. With both made common it fails on the first seed. "Release a
replica's reply before it is safe" and "trust an assumed position" fail too.
