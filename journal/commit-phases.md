# One phase for a commit, and one way to a client

## Problem

Whether a transaction could be run again was worked out from seventeen flags, in four functions, each in its own way. The function that
chose the recovery replayed unless a case said otherwise. It had no case for a commit in doubt, so only its callers kept a write from running twice.
`fail` and `rerun` took their caller's word that nothing had happened, and there were some thirty callers.

Replies were held by two mechanisms. The primary's could not leave the function that delivers them. A replica's could: they were
safe only because no caller happened to deliver during a read.

We knew from a review that counted the flags, and from where the wrong answers of the last release had grown.

## The phase

`replay.Commit` has eight phases, and one function that changes them. Each transition names the phases that it may start from, and from any other it leads
to Unknown, which nothing leaves. An acknowledgement needs Proven. A replay, and any error that invites the application to try again, needs Void and that
no statement could act outside the transaction. `fail` and `rerun` ask for that like everybody else, and give 08007 without it.

| Option | |
|---|---|
| Panic on a transition that is not expected | The session would end with 08007 too, but a pool of connections would lose one for a case that we had only forgotten. Argued, not built |
| "Aborted" as a phase | A procedure can commit and then fail, so it is both aborted and in need of a barrier. It stayed a fact beside the phase |
| Derive Proven from the outbox whenever it is asked | Fewer calls, but a proof that can come and go is what we were removing. One call, `weighCommit`, now joins the two |
| Phase and flags side by side, asserted equal, for one step | The review's advice. The simulation's digest did that job more cheaply, and the two were not meant to agree everywhere |

A test walks every order of up to six events, some millions, and checks four duties that are stated on the history alone. Its first failure was
in the duty: a barrier proves a commit even if the backend was never heard to be idle.

### What the rewrite found

Each has a test that fails on the commit before.

- **57P03 after work outside the transaction.** A block ran `COPY ... TO PROGRAM` or called `dblink`, and its next statement waited out a lapse of the lease. The client
  was told that nothing had taken effect. Only the path through a lost backend had checked. It now gets 08007.
- **`COMMIT AND CHAIN` after DDL did not chain.** The tag that was owed doubled as the sign that the client had sent the COMMIT, and the wait for the
  fleet to hear of the DDL cleared it. The next statements committed one by one.
- **A needless 40001** for a block that had failed, and whose client knew it. Its locks were gone already, and nothing of it could commit.

By reading, with no test: giving up on a proof cleared the session's pin before it left the backend, so the backend was rolled back and not closed. And "aborted" outlived a
`ROLLBACK TO` in text that was not parsed. It now follows the backend's own status.

## The outbox

`outbox.Client` hides the connection's `Write`, so the compiler keeps the rest of the relay from it. Output that a failover could take back is *doubted*, with a ticket, and
leaves only when `Frontier.Proves` accepts a `route.Claim`. A replica's claim has two more fields, and no code of its own for holding, releasing or giving up. A commit that has waited for the
standbys proves all that came before it, which is the one other way out.

Two things changed. A large reply on a replica pauses its backend one message later. And a replica's reply now waits as the primary's does, for as long as the quorum makes
progress, where it used to be refused after 10 s with "no primary is available".

The greeting, a changed parameter and an idle session's notification pass by the outbox, in the same package. An idle session has no outbox, which is what keeps it small. Notifications
wait for the same claim, in their backend's queue.

## The journal and the delta

`replay.Journal` has the input, the digests and the caps. The log of changes to prepared statements stayed with the statements, and the journal is charged for it.
`session.Delta` has what a transaction did to settings, savepoints, channels and sequences. Thirteen files had searched that list, each with a predicate of its own. It keeps
the set of kinds that it holds, so a block of nothing but savepoints is no longer searched for each statement.

## Checking a move

The promise simulations give a digest of every message to every client and server, over 100 seeds each.

| Step | Digests |
|---|---|
| The delta | All 400 the same |
| The journal | All 400 the same |
| The phase and the outbox | 333 the same. The two others that we traced first differed at the later pause. An aborted commit also needs no verdict any more |

A test of that step failed in a way that was worth reading. It lets a commit wait for the standbys, and then moves the quorum back so that an earlier notice stays held. The new code acknowledged the commit at the
deadline, which is right in any real world. We kept the test and the old answer: a session that still has its backend is never acknowledged by way of recovery.

## What it cost

These four types are about 500 lines more than the flags were. Transitions have names and comments, and packages need accessors. [The counts](relay-shape.md) have the rest.
