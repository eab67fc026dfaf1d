# What a deferred trigger deferred in turn ran at once

Status: fixed
Cases: `deferred_trigger_run_early`

**Found by** the tester of commits, a model. A wrong balance committed, and a valid foreign key gave 23503.

**Cause.** The proxy fires deferred triggers ahead of its marker with `SET CONSTRAINTS ALL IMMEDIATE`, which also applies to what they queue. No other command fires them.

**Fix.** A statement whose deferrable trigger can reach another deferrable check, or code that is not understood, runs while the fleet holds replies. Its triggers are left to the commit. It pays two round trips for that, and others' reads on the primary wait meanwhile. If its reply is cut off, a setting that such a trigger may have changed is lost, with FATAL 08006.

A trigger that the same transaction has created has [a fix of its own](own-deferred-trigger-run-early.md).

**Test.** The transcripts `defers-what-a-trigger-queues` and `what-a-trigger-queues-obeys-the-lock-timeout`.
