# `holdfast commits` names no client for a prepared transaction or a `CALL`

Status: open
Cases: `commits_omits_two_phase_commit`

Found by the tester of the operator's tools, a model.

**How it shows.** The connection's line has its earlier commit. The later one is only [counted apart](commits-leaves-some-out.md), with direct connections' and autovacuum's.

**Cause.** Such a transaction logs no marker. No fix has been tried.
