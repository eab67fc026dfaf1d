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
- The times in a program with a Query of several transactions. The manual now lets each of those have its own `now()`.
- A needless 40001 or 55000, other than in the totals. DDL in the transaction, and a rival that draws ids, are not generated.

## What failed

With every alternative drawn independently, half of the 40001s came from a second form that hid the first, so each program
now keeps a random part of the rules plain. Even so, about 2,400 programs found no wrong replay on 18bf6ada. Each program
therefore favours two or three themes. The first themes matched any alternative that mentioned them, which made nearly
every statement a CTE, and they now name their rules. Rivals that changed one random row mostly missed, and now often
change every row that is not locked.

Most of the time goes into creating schemas. Three shared cores run three or four programs a second.

## What it found

On 18bf6ada, about 6,000 programs in 30 minutes, while the grammar was still growing:

| Kind | Programs |
|---|---|
| In a Query with several transactions, `now()` moves on after a `COMMIT` or `ROLLBACK`. No fault is needed | about 60 |
| `statement_timestamp()` moves on within a Query, after a savepoint command or in a deferred trigger's default. No fault is needed | 5 |
| A replay gives one id to all the rows of a set-returning function in `VALUES` | 3 |
| A replay stores other text for an escape such as `E'\303\251'` under LATIN1 or SJIS | 2 |
| A replay stores ids out of order if an `INSERT`'s portal was executed a second time | 1 |
| A portal has an old `currval`. No fault is needed | 1 |

Later builds ran about 5,500 programs in 30 minutes, and CI's 240 for 25 minutes more. The first kind was gone, and then came
back as a documented difference. Of the others, only the last two showed. [The ids' order](bugs/second-execute-hides-a-draw.md)
is fixed. [The old `currval`](../test/known/cases/stale_currval_in_a_suspended_portal.py) is a known issue, as is an old `lastval`.
Either can be stored, if a write is bound before the draw and executed after it. The list `exclusions` drops its steps, and
`-include` keeps them. An exclusion is applied after a program is drawn, so that it changes no other seed's program.

A kind that shows once in 6,000 programs is unlikely to show among CI's 240.
Run it with `-for` after a change to replays.
