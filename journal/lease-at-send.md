# The lease is checked when a request is sent

## Problem

A deposed primary that is cut off with a proxy goes on answering reads, from data that lacks the new
primary's commits. That breaks P6. The starting design says that a proxy "releases no answer without a
live lease".

## Options

**Check at release.** Every reply needs a second holding place, for the time when the lease is gone.
At a change of epoch those replies must be sorted: a read's is discarded, but an autocommit write's must
be kept, because its commit may yet prove to have survived and the reply cannot be had again. A long
query that outlives one missed heartbeat is also stalled halfway. This was worked through on paper and
not built.

**Check at send.** A read is stale only if a commit was acknowledged elsewhere *before the read
arrived*. If the lease is live at any moment after the arrival, no other epoch had opened by then. How
late the answer comes does not matter: the read was concurrent with whatever followed. So the relay
reads its clock after it has read the socket, and sends nothing unless `now < lease end`. A request
without a lease simply stays in its input buffer, which is also exactly the state that 57P03 promises:
nothing of it ran.

## Choice

At send. It is one comparison in `Session.admitted`, and needs no new state.

It moves one duty to the agent. The old primary may still be answering after its lease has ended, so it
must never show a commit that the quorum lacks. A fast shutdown would: it terminates backends that wait
for standbys, and their commits become visible. So a deposed primary is stopped by SIGQUIT or SIGKILL only.

A related hole needed its own fix. A server can crash, come back and win a later epoch at the same
address while a proxy is dialling it. A new backend is therefore used only after a frontier answer of
the expected epoch that was asked for after its login. That costs one round trip for each new backend.

The drill's partition faults (a primary cut off together with a proxy and a replica, and one-way cuts)
are the evidence that this holds; see `docs/promises.md`.

The lease is measured on the proxy's clock, and a host can be paused together with that. So replies now also wait for [a round](rounds.md).
