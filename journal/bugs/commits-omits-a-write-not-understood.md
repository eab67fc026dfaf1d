# `holdfast commits` left out a lone write that is not understood

Status: fixed
Cases: `commits_omits_a_write_not_understood`

**Found by** the tester of the operator's tools, a model. An `INSERT` whose trigger runs SQL from a table left its connection's line at the commit before.

**Cause.** Such a statement may commit by itself, so it gets no marker. Only a `CALL` or `DO` got [the message](commits-names-no-client-for-some.md) in its place.

**Fix.** It gets that message too, and so a line that says "perhaps".

**Cost.** Three more statements ahead of it, in the same packet.

The finder once saw an `INSERT` pipelined behind a `VACUUM`, with one Sync, left out too. That has [a fix of its own](commits-omits-a-pipelined-write.md).

**Test.** The case.
