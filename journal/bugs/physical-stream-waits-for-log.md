# A physical stream through a proxy begins late on an idle cluster

Status: fixed
Cases: `physical_stream_waits_for_log`

**Found by** the tester of the fixes to the operator's tools, a model. With `replication=database`, a physical `START_REPLICATION` was answered after 15 s. PostgreSQL's own physical clients use `replication=true`, which a proxy refuses.

**Cause**, by reading: the proxy [holds `CopyBothResponse` until the next message](subscriber-skips-rows-in-its-first-sync.md), and a physical sender that has caught up sends none.

**Fix.** The proxy does not hold the response if the client's last packet was one Query in the form of a physical `START_REPLICATION`. Anything else is held as before.

**Test.** `TestOnlyAPhysicalStreamBeginsAlone`. The case passed too, and was dropped, since it rests on a limit of 3 s.
