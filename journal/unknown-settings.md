# A setting that may or may not have been made is unknown

**Decision.** For each custom setting a session is in one of three states: it has made the name, has not, or it is unknown. A read that can tell NULL from `''` of an unknown one gets 55000. Nothing is guessed, and no statement runs again to find out.

## The problem

On a backend that knew a name, [code that skips its `set_config`](bugs/skipped-setting-reads-empty.md) leaves what code that sets `''` does. The proxy had three answers: a marker, a second run on a new backend, and otherwise the guess that the name was made. The guess showed a policy `''` in place of NULL, and the second run [repeated a call that had timed out](bugs/trapped-timeout-runs-again.md).

## How a name is settled

| After the statement | The name is |
|---|---|
| It was `SET`, `RESET` or a `SELECT` of nothing but `set_config` calls, and succeeded | Made, at no cost |
| The backend never had it | What the backend says at the end of the transaction |
| It has a value, or the marker has gone | Made |
| The marker is still there, and nothing could have taken a change back | Not made |
| Anything else, such as a failure | Unknown, until the session gives it a value |

A failed `SELECT` whose first column is `set_config` of constants has made that name if it had begun to run. Without that rule, a transcript that the guess had passed got 55000.
A statement that [computes its names](bugs/computed-read-after-computed-set.md) counts as one that may skip each name which something reads, and leaves the others that begin alike unknown. Our first version took its backend to know every name, and so moved a block for ever.

A transaction that is lost with its backend has made only what it is known to have.

## Keeping the error rare

| Option | Result |
|---|---|
| Always run such code on a backend that lacks the name | Only argued. Exact, but any function can fail, so an application that connects for each request and logs its user in by a function would open a backend for each |
| Do so once any reader of the name is known | Only argued. A policy is such a reader, so it is the same for row security |
| Do so only after a refusal | Only argued. A pool of old sessions would get one needless error for each name and proxy, although a login for each of them costs nothing |
| For a known reader, for one session a second and eight at once, and for more after a refusal | Built first. [A pool of 40 got errors](bugs/anonymous-writes-refused.md), and so did 10 of 146 short sessions |
| **For a known reader, while the class has half of [its allowance](replacing-backends.md). For 10 minutes after code has skipped the name or failed, even if the session must wait** | Neither gets an error. A stream of sessions whose code always makes the name is not held back |

Procedures that commit and cursors get no marker, and so need no known reader for the first of those.

## What it costs

A round trip in a session's first transaction that may make the name, and with a known reader up to one login a session.
After a skip or a failure, an application that connects for each request is held to the replacement limit for 10 minutes.
Before it, and past half of the allowance, a session whose first such call fails can get 55000 where it used to get an answer that was usually right.
