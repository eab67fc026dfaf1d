# A whole database passed for an unfinished one

Status: fixed
Cases: `stale_marker_wipes_adopted`, `refound_wipes_survivor`, `winner_disowned`

Found by the testers of the operator's tools and of the cluster side, both models.

**How it showed.** The agent ran `initdb` over the database that it was to adopt, and over the last survivor, which somebody had promoted by hand.
An agent that restarted in its own promotion gave up the one log that had a commit. With `adopt = true` and a mistyped `data_dir`, the cluster served a new, empty database.

**Cause.** One marker stood for an interrupted `initdb`, an interrupted copy and a promotion by hand, and a node with it counted as empty. If all were empty, the first created a database.
And a new agent told a primary by `standby.signal`, which is still there while a promotion runs.

**Fix.** No database is created while any node has `adopt = true`, and status says which one has none to adopt. In a new cluster the marker covers only what `initdb` has begun and no server has used. Beside anything else it is reported, with its path.
A promotion by hand is marked as such, and a new cluster is founded on that database. A running server is a primary if the agent's `role.conf` has made it one. That also finds a
promotion by hand while no agent ran.

`winner_disowned` had begun to pass by its timing, with the cause still there.

**Cost.** None.

**Tests.** `TestNoDatabaseIsCreatedInPlaceOfOneToAdopt`, `TestAdoptionKeepsEverythingOrRefuses`, `TestOnlyItsOwnAttemptIsTakenForAnUnfinishedDatabase`, `TestAServerThatRanWithoutItsAgentHasNoRank`, `TestANewAgentTellsItsPredecessorsPromotionFromOneByHand`.
