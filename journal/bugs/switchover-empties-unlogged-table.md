# A planned switchover emptied unlogged tables

Status: fixed
Cases: `switchover_empties_unlogged_table`, K63, `switchover_empties_a_direct_row`

**Found by** a reviewer of the tests, a model. `holdfast switchover` succeeded on a healthy primary, and the rows were gone.

**Cause.** No standby has them, and nothing asked.

**Fix.** [They are now taken along](../unlogged-tables.md). What follows is the first fix, a refusal.

The primary's agent lists the unlogged relations' files, and looks for a row in each database where one has a page. It does so first, and again once the traffic is drained.
A row, a used sequence that serves no unlogged table, or a failure to look refuses the switchover. `--empty-unlogged` skips the check. It reads by `COPY`, since planning a `SELECT` can run a user's function as a superuser.

**Turned down.** To refuse at SIGTERM. That agent stops its server as a crash would, which empties the tables too, so drains and the chart's upgrades would only lose their handover.

**Cost.** Two listings of the databases' directories, one while traffic is held. With unlogged tables, a login to each such database both times.

**Limit.** A direct connection is not drained, and can write a first row after the last look.

On PostgreSQL 15.18 a new unlogged sequence gave "bad magic number" after the switchover. It does so after a promotion between two plain servers too, and not on 18.6.

**Test.** The case.
