# The XID of `holdfast commits` finds no rows once the ids have wrapped around

Status: fixed
Cases: `commits_xid_finds_no_rows`

**Found by** the tester of the operator's tools, a model.

**How it showed.** On a database that had used over 2^32 transaction ids, a line had the XID 4294968064 for a row whose `xmin` was 768. The manual's `WHERE xmin = '4294968064'` got 22003 on PostgreSQL 18.
At 60,000 writes a second, that begins after 20 hours.

**Cause.** A line has the marker's id of 64 bits. `xmin` has 32, as `unnamed_xids` does. The line is right for `pg_xact_status`, and `WHERE xmin = xid('4294968064'::xid8)` finds its rows.

**Fix.** The command prints the 32 bits, in the JSON too, where `full_xid` has all 64. The agents answer as before, so their release does not matter.

**Cost.** A script that gave `xid` to `pg_xact_status` has to take `full_xid`.

**Test.** The case.
