# A slow replay holds up every statement that has an operator

Status: fixed
Cases: `slow_replay_keeps_every_table`

**Found by** a reviewer of the code, a model. Work on another table waited for a slow replay, which then got 40001 after one second.

**Cause.** An analysis that meets an operator or a cast has the stand-in name `pg_operator`. That is a catalog's name too, so it was kept as one of the replay's tables.

**Fix.** `TablesOf` leaves it out, at no cost.

**Test.** `TestAnOperatorIsNoTableOfAReplay`.
