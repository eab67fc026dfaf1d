# A listener's commit is called unknown, though it is known

Status: open

**Found by** the tester of listeners, a model: 10 times in a check of clients' records with 10 failovers. A block got the tag `COMMIT`, then 08007, and then FATAL 08006.

**Cause.** The fix for `listener_ready_after_its_news_is_lost` sends no ReadyForQuery once notifications are lost. A bare FATAL after a commit would pass for a failure, so 08007 comes first.
The fix stays: before it, the listener was answered as if it had heard everything. The error is needless, but says nothing false.

**Fix.** None has been tried, and it has no case yet.
