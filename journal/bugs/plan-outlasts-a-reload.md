# A shared plan outlasts a reload of the configuration

Status: fixed
Cases: `plan_outlasts_reload`

**Found by** a model, while it fixed [the same fault between sessions](plan-keeps-anothers-settings.md). After `extra_float_digits` was lowered for the server, a new session's prepared statement still gave a constant with all its digits.

**Cause.** PostgreSQL keeps plans through a reload, so a statement from before one does that directly too. Through a proxy, one that is prepared afterwards shares that plan.

**Fix.** A client's Parse of a named statement also asks its backend for `pg_conf_load_time()`, at most once a millisecond for each server and database. Once that has moved, no earlier copy serves that statement or a later one. Older statements keep their plans, as they do directly.

A Parse that only a Flush follows, outside a block, cannot ask, since from PostgreSQL 18 that would change how the rest of the batch runs. It goes by the primary's agent, which notices a reload within a heartbeat. That alone was not enough: a session can see the new value and prepare a statement sooner.

**Test.** "a plan that is made after a reload" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
