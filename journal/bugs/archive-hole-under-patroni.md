# Under Patroni, a failover can leave a hole in the archive or lose a subscription's rows

Status: open
Cases: K2 and K3, under Patroni

**Found by** the developers, by reading. With `archive_mode = on`, nobody archives what the lost primary had not. A new primary's subscription can confirm the end of its log before its own standby has that, so two failovers in quick succession can lose rows.

**Cause.** Patroni alone has both faults. Holdfast's fixes need the data directory and the promotion, which are Patroni's: see [the archive](../archive.md#under-patroni) and [subscriptions](../subscriptions.md#under-patroni). The ways round that were only argued.

**Test.** None. Neither has been reproduced.
