# A request succeeded without its locks or its notifications

Status: fixed
Cases: `lock_holder_ping_answered`, `held_notification_overtaken`, `listener_ready_after_its_news_is_lost`

**Found by** a reviewer of the code, a model. A cut-off proxy answered a leader's pings while a rival had its lock. Listeners' requests ended ahead of earlier notifications.

**Cause.** The proxy answers some requests by itself. A hub's round trip overtook the notifications that were held for the quorum, and the wait for it ended quietly in a failover, in a drain, and when the hub was lost.

**Fix.** `mayEndRequest` comes before each ReadyForQuery. A holder's backend must have answered within the request, or is sent a Sync. A round trip ends behind the held notifications, and passes a pause or a drain.
A session whose locks or notifications are lost meanwhile gets its 08006 in that request.

We first gave 08007 to any listener that was ended after its commit. The simulation showed that for a slow reader, with no fault. Such a one is still told its outcome, and ended next.

**Cost.** A round trip for a holder's pings and `BEGIN`, and for those of a session that code has pinned. In a failover these wait, as a listener's do, and a listener's that gets no primary within 10 s ends its session.
A listener whose notifications are lost during its own commit is [told of the commit first](listeners-commit-called-unknown.md).

**Test.** `internal/relay/news_test.go`.
