# A new primary cannot open without a standby that has no room for a second database

Status: open
Cases: `no_room_stops_failover`

**Found by** the developers, as a cost of [keeping the old database](discarded-standby-and-a-lost-disk.md), and since reproduced on five nodes. Nothing is lost.

**Cause.** That standby may have the only other copy of some commits, so it is not rebuilt in place.

**Left on purpose.** Rebuilding it anyway brings that loss back. Keeping only the files that a rebuild changes does not bound the room, since replay may change any of them.

**Test.** The case is an expected failure in `test/known`.

**Reviewed** by a reviewer of the tests, a model. Agreed: with two nodes of five down, any rebuild in place gives up a copy that a commit may need.
