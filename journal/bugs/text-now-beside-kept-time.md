# The text 'now' gives a replay a second time

Status: fixed
Cases: `computed_now_beside_kept_time`, `stored_now_in_a_function`

**Found by** a tester, a model. A replay [kept its time](../generated-values.md), and a stored or computed `'now'` that was cast to `timestamptz` gave the new one.

**Cause.** Only constants and parameters were searched for the word.

**First fix.** Under a kept time, a statement that cast a column or an expression to a time got 40001. That left PL/pgSQL, which converts in any assignment, casts to a domain or a row, and the functions that fill a row from JSON.

| Option | Verdict |
|---|---|
| Refuse all code under a kept time | River's insert calls a function, and so does every insert with a trigger |
| Search the replay's rows for its own time | It misses `f() + interval '1 day'` |
| Make `now` a time zone's abbreviation, so that the input fails | It needs a file in PostgreSQL's installation |
| **Know which columns, parameters and types hold a time, and look for text that goes into one** | Chosen |

**Fix.** The catalog has those types, outside the hash of a definition. Only a replay that keeps its time reads them, once for each statement's shape. It parses the statement and each body that it reaches, and is refused if a cast, an assignment or a result takes a time from a value that may be text.
A cast of a column that is a time, such as `created_at::date`, is no longer refused.

**Tests.** `TestTextThatMayBecomeATimeIsFound` has 41 forms that convert and 14 that do not. `TestReplayKeepsGeneratedValues` has one of each across a failover.
