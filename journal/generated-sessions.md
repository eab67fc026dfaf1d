# Random sessions on shared backends

## The problem

A backend remembers more than its settings: plans, compiled functions, and the folded expressions of domains, indexes and
partition keys. Each can carry one session's role, search path or time zone to the next. Tests written beside the proxy
try the forms that its author knows. `test/generated/sessions` was written by a tester, which is a model, from PostgreSQL's
manual and the product's, without reading the proxy's lists of forms or its known bugs.

## The design

A seed gives one program of about 130 steps, whatever the replies are.

- A *topic* is one way in which sessions differ, with the settings, the expressions that show it, and the DDL and grants
  that change it. A program takes one or two of nine. With all of them at once, two sessions would seldom meet in one object.
- Objects wrap those expressions, or each other: 15 forms of function, and 19 holders such as a view, a policy, a
  domain, an index or a trigger. A notice or a duplicate key's error shows the value where no row would.
- Two to four sessions, most of one login, take turns through one proxy with a budget of three backends. They prepare,
  batch, pipeline, fail, reset and reconnect, between reloads, DDL and grants.
- Steps run one at a time, so nothing may wait for a later step. One block is open at most, no DDL runs beside it, and only
  one session may be pinned. So it tests no races and no failover.

## The oracle

The program runs on a bare server, with a connection for each session, and then on the cluster. Rows, descriptions, tags,
errors with their wording and context, notices, and the reported parameters must agree.

PostgreSQL has several answers for a session that caches something and then changes a setting, since anyone's DDL can make
it parse again. Leaving such steps out would have lost resets and reloads. So a step that differs is compared with further
direct runs, in which every cache is invalidated before each step, or before one of that session's steps. All of those
answers are the session's own, never a neighbour's. More is accepted where the manual states it: a prepared
statement that keeps its first meaning, a missing warning of the parser's, a bare prepare that is accepted unseen, and the refusals
for an unset setting and for a startup parameter. The last three end a program. Whether every backend was busy is not checked.

A difference after a reload must show again with 3 s to settle, and a timeout must come three times, so that a slow machine
fails nothing. `-reduce` drops steps while the two answers stay. `known_test.go` has a switch for each form that is left out.

## What it found

The grammar grew between the runs. A program takes about 3 s on a busy machine.

**On 18bf6ada,** in 100 programs and 13 minutes, a session got another's answer from three caches:

| Cache | The sessions differed in | How it showed |
|---|---|---|
| A domain's check | the search path | A value was accepted or refused by the other's rule |
| An index's expression or predicate, or an exclusion constraint | `IntervalStyle`, `extra_float_digits` and others | A duplicate was stored, or a row was refused, or had the other's key |
| A partition key | the time zone, the text search configuration, `extra_float_digits` | A row was routed by the other's key |

It also showed the `CONTEXT`, the Bind and the early 0A000 below.

**On the code after it,** in about 700 programs and 40 minutes of one cluster, over several commits:

| Find | Outcome |
|---|---|
| A domain's check kept another's value of an immutable PL/pgSQL function that calls `current_schemas` or prints a `regclass`, or of `bytea`'s output | Fixed |
| A function was compiled under another session's `plpgsql.variable_conflict` | Fixed |
| `CONTEXT` spells a function as for another session (`-signatures`), a `%TYPE` follows a new search path, and a reload is reported late (`-reports`) | Stated in the manual |
| `is_superuser` changes early (`-promotions`), a warning has another position (`-positions`), 0A000 comes early (`-haste`), and a wrong Bind gets 25P02 (`-miscounts`) | Open, each with a case |
| A setting of the server's configuration gets 40001 as if it were unset. The oracle takes that for the stated refusal | Open. Seed 3067 shows it on 18, and a short case did not |
| A login is told of a default `application_name` or `IntervalStyle` that has been removed, also several programs later | Open. Seeds 3062 to 3065 in a row showed it on 18, and 6052 to 6054 in a run from 6000 on 15. Six short programs did not |
| On 18, seed 5010 lacks ParseComplete and BindComplete, 5064 lacks a notice, 5065 gets a 0A000 for a changed result type, and 5093 gets 23514 in place of 42883 | Not examined. Each may be the oracle's fault |
| Seed 5004 differs in an OID within an error, and 5066 gets the 40001 that `docs/pinning.md` states for a compiled function | The oracle does not accept these yet |

CI runs 12 seeds on each version. Most finds took dozens of programs, so run it for longer after a change to how backends are shared.
