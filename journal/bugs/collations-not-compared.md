# A standby with another C library or ICU served reads, and could be promoted unnoticed

Status: fixed
Cases: none; a test cannot count on two versions of a library

**Found by** reading. An index is in the order of the library that built it, so such a node may miss rows, and as a primary let duplicates in.

**Fix.** Each agent reads both libraries' collation versions with its server's settings. A standby whose versions are not the primary's serves no reads, and `holdfast check` names it.
In an election another voter fetches its log and wins, unless a switchover asks for it, as the upgrade of the hosts must. If it wins, the election's log says so.
After a power loss no node has heard from a primary, so each goes by the versions that its databases were made with.

**Turned down.** Adding the versions to the digest of the settings: during an upgrade from a release without them, no standby would serve reads.
Comparing only the collations in use: any query can name any collation.

**Checked** on PostgreSQL 18 with a preloaded library that gave one node another ICU version. It served no reads, was not the successor, and was named by `holdfast check`. A switchover to it worked.

**Under Patroni,** which chooses whom to promote, the watermark carries the last primary's versions. A successor with others is refused for as long as a database or an index has a collation whose recorded version is not its own. That costs an outage until the operator has rebuilt those.

**Tests.** `TestAPrimaryThatSortsOtherwiseIsRefusedUntilItsIndexesAreRebuilt` in `internal/observe`, `TestAStandbyKnowsWhetherItSortsAsThePrimaryDoes` in `internal/agent/postgres`, and `TestANodeThatSortsOtherwiseIsPromotedOnlyOnRequest` in `internal/cluster`.
