# A subscription confirmed rows that no standby had

Status: fixed
Cases: `subscription_loses_rows`, K3, R2

**Found by** a review of commit 3599dc4. A row that was applied just before a failover was never sent again. CI then found that the first fix could hang a table (R2).

**Cause.** An apply worker commits without waiting, unless its subscription says otherwise. The first fix ended every worker to have it read the new option, also one that had just dropped its table's slot.

**Fix.** The proxy and the agent [raise that option](../subscriptions.md), and only a leader is ended, while no table is being copied. A subscription now applies about 700 small transactions a second, where it did 40,000. [Some gaps](../subscriptions.md#what-is-left) are left.

**Test.** `TestASubscriptionLosesNoRowInAFailover` and `TestRaisingASubscriptionsOptionHarmsNoWorker` in `internal/agent`.
