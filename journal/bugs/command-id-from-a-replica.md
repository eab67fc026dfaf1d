# cmin and cmax read 0 from a replica

Status: fixed

**Found by** the tester of clients, a model. The second row that a transaction had inserted showed `cmin` 0, where the primary has 1.

**Cause.** The log does not carry command ids, and a read of those columns counted as one that a replica can serve.

**Fix.** A statement, function or view that names either column goes to the primary. After a failover they are 0 there too, as on any promoted standby.

**Cost.** Those reads load the primary.

**Test.** The cases with `cmin`, `cmax` and `command_view` in `internal/effects/testdata/statements.txt`.
