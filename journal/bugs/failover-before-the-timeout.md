# A host that paused for half of `failure_timeout` was replaced

Status: fixed
Cases: none; it was in no release

**Found by** the developer, a model, while sorting the unfinished speed work. [A standby gave up after 0.5 s](../write-gap.md) on a primary whose host gave no sign of life.
But `failure_timeout` is documented as how long a primary may be silent, and its default is 1 s. A pause between the two, as in a live migration, cost a failover, a rewind, and every pinned session.

**Fix.** The rule is gone, with its knock at the server's port and its estimate of the heartbeats' gaps.

**Cost.** A frozen or cut-off host is replaced after 1 s again, as on 3599dc4: a longest wait of 1.3 s on one machine, where the rule gave 0.65 s.

**Test.** The scenario "the primary pauses for longer than its lease" in `internal/cluster` pauses it for 0.8 s. It had been shortened to 0.4 s for the rule's sake.
