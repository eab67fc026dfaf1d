# In a transaction that notified, what a deferred trigger deferred in turn ran at once

Status: partly fixed
Cases: `late_trigger_names_its_backend`, `notify_hastens_deferred_checks`

**Found by** a tester, a model, who compared random scripts with a direct connection. It needs no fault, and commit e453cbd has it too.

**How it showed.** A deferred trigger inserted an invoice and then its lines, which the invoice's own deferred trigger adds up. With a `NOTIFY` in the block, a total of 0 was committed in place of 30, with no error.
One that inserted a child and then its parent got 23503.

**Cause.** Before its last notification the proxy sent `SET CONSTRAINTS ALL IMMEDIATE`, so that the triggers' notifications came ahead of that. It did so even for triggers that are otherwise left to the commit.

**Fix.** Those are left to the commit here too. No further tester has tried it.

**Cost.** A notification that such a trigger sends had the backend's PID, and not the session's (`late_trigger_names_its_backend`).
So where the commit's own triggers may notify, the last notification now follows the commit, in the epilogue. It has no xid: nothing waits for the standbys to have that commit, and a claim that
could not find it might be given an earlier commit's copies twice. Such a transaction has no copies anyway, so a crash before the hub's next sign of life ends its listeners, as after any notifying trigger.

**Open.** For other deferred triggers that command still runs under the session's `statement_timeout`, so a slow one gets 57014 where a direct commit succeeds.

**Test.** The case.
