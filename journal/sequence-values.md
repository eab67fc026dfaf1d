# `lastval` and `currval` without pinning

## Problem

Old applications insert in autocommit mode and then ask `select lastval()`. Under transaction pooling
that gives another client's id. No SQL sets those values without also changing the sequence, so they
cannot be restored like a setting.

## Options

None of the losers was built.

- **Pin after any insert into a table with a serial column.** Nearly every writer would pin.
- **Keep the values on the backend, and save them when it changes hands.** Under load it changes hands
  after every transaction, so nothing is saved, and a failover loses them.
- **Answer the call in the proxy.** That covers `select lastval()`, but not
  `insert into line values (currval('order_id_seq'), ...)`, which is how it is mostly used.
- **Read them after the commit, and rewrite the calls.** The rewritten call takes its value from a
  transaction-local setting if that has one, and is otherwise the real call. Chosen.

## Costs and limits

A transaction that may advance a sequence gets one `DISCARD SEQUENCES` and two small reads, with no extra
round trip. The reads cannot go before the commit: `currval` raises an error if no row was inserted, and
that would abort the client's transaction. So if the server dies between the commit and the reads, the
values are gone. They are then marked lost, and asking for one is an error. Ending the session would
have punished the many that never ask.

A call inside a function body cannot be rewritten. It works in the transaction that called `nextval`, and
otherwise may raise 55000. It never gives another session's value. [Later work](introspection.md) kept code from trapping that error unnoticed.

The first version took "may advance an unknown sequence" to affect only `lastval`. After `nextval($1)` it
then gave an older `currval`. An unknown sequence now invalidates all of the session's values.
