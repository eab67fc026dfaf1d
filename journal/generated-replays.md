# Random programs through replays and reruns

## The problem

A replay rewrites statements to keep generated values, and judges from their text whether that is safe. Its bugs lie
where two forms meet, and a test written by someone who knows the proxy's lists of forms has the same gaps as the lists.
So `test/generated/replays` was written (by a model) from PostgreSQL's grammar and Holdfast's manual alone, without
reading those lists or any record of a bug.

## The design

A seed gives a schema, a session's requests and a point among them. `grammar.txt` has the forms. Forty programs, each in
a schema of its own, share one fault:

| Fault | Where it lands |
|---|---|
| A crash of the primary | Between two requests, during a lock wait, or after a random message of a request |
| A lost backend | After a random message of a transaction's first request |
| A lock wait on a full pool | In a transaction's first request, often at a key that another transaction is inserting |

Before some crashes a rival commits, so that a replay which overlooks a dependency stores other rows.

**The reference is a bare server.** Each program runs there first, with the same rival at the same point. A step that
fails there is dropped, which lets the grammar ignore types and keys. Since no proxy takes part in the reference, the
test also finds differences that need no fault.

**The oracle** joins all that the client was told to the final tables, and compares that with the reference. Ids, UUIDs
and times are taken out of the text, and each pair of them must be equal, unequal or ordered as in the reference. So a
value that was shown and then stored differently is caught inside JSON, arrays, text or a digest too. After an error that
the manual allows, the client sends `COMMIT` anyway, and the tables must be as before that request. After 08007 they may
also be as after it.

The reference's `clock_timestamp()` is replaced by one that never gives a time twice. Otherwise two values that agree by
chance would have to agree in the other run. Pauses decide only where a fault lands, and an unplanned failover gives only
allowed errors, so a slow machine lowers the share that is rescued and nothing else. The test fails if that share is 5% or
less for crashes.

## What it cannot see

- A write whose rows depend on a fresh value or on elapsed time, since it has no reference.
- An order of rows that changes without a commit, as with a new plan.
- The tables after an error in the middle of a request that holds several transactions.
- A needless 40001 or 55000, other than in the totals. DDL in the transaction, and a rival that draws ids, are not generated.

## What failed

With every alternative drawn independently, half of the 40001s came from a second form that hid the first, so each program
now keeps a random part of the rules plain. Even so, about 2,400 programs found no wrong replay on 18bf6ada. Each program
therefore favours two or three themes. The first themes matched any alternative that mentioned them, which made nearly
every statement a CTE, and they now name their rules. Rivals that changed one random row mostly missed, and now often
change every row that is not locked.

Most of the time goes into creating schemas. Three shared cores run three or four programs a second.

## What it found

