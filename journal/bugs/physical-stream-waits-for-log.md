# A physical stream through a proxy begins late on an idle cluster

Status: open
Cases: `physical_stream_waits_for_log`

**Found by** the tester of the fixes to the operator's tools, a model. With `replication=database`, a physical `START_REPLICATION` was answered after 15 s. PostgreSQL's own physical clients use `replication=true`, which a proxy refuses.

**Cause**, by reading: the proxy [holds `CopyBothResponse` until the next message](subscriber-skips-rows-in-its-first-sync.md), and a physical sender that has caught up sends none.

**Fix.** None has been tried. The hold stays, since a subscriber lost rows without it.

**Test.** The case, as an expected failure.
