# On a slow machine, the promotion came before the holders' locks were taken

Status: fixed

**Found by** "a switchover" of `TestHoldersAndListenersWithTheDefaults`, in 2 runs of 20 on starved cores. The holder got 08006, and the winner logged "the server has been promoted already".

**Cause.** `AwaitPlaces` gave 250 ms to a poll of the proxies, a login and a query, however alive the proxy was. It also passed over a proxy whose heartbeat was 100 ms late at the vote.

**Fix.** It waits for up to 2 s, the life of the poll, and passes over a proxy that has missed four heartbeats.

**Cost.** If a proxy whose sessions use advisory locks falls silent, the promotion comes no sooner than 0.8 s after its last report. That is less than the default `failure_timeout`.

**Test.** `TestAPromotionWaitsForTheLocksOfAProxyThatKeepsReporting`.
