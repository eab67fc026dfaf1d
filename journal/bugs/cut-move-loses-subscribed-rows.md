# A cut during a move lost subscribed rows

Status: fixed
Cases: `cut_move_loses_subscribed_rows`

**Found by** a tester, which is a model. The link was cut for 8 s just after the far winner's promotion. The cluster lacked about 300 published rows for good.

**Cause.** A new primary's workers were silenced until its barrier. A far winner commits that on its own region's quorum, which the home's next election does not ask. And a silenced worker still answers a publisher that asks, by default after 30 s.

**Fix.** The gate holds each worker at the line with which it starts, before it connects. The agent lets them go after the barrier, and on a far winner only once the epoch has opened.

**Test.** The case, whose publisher asks every second.
