# A tablespace's old or empty disk was served

Status: partly fixed
Cases: `late_mount_passes_for_new_tablespace`, `new_host_trusts_an_empty_tablespace`, `new_tablespace_discards_the_standbys`

**Found by** a tester (a model). A standby's volume was mounted after its agent had started, or a replaced host had its data disk and a new disk for the tablespace. Reads lacked 1,000 of 2,000 rows, and after a switchover so did the primary.

**Cause.** Stamps were compared only at a start, and only with the notes in `agent.dir`. The agent rebuilt into the bare mount point, and then renewed the old volume's stamp without a look at it. With no notes, it checked nothing.

**Fix.** Every link in `pg_tblspc` is checked. Where there is no note, the data directory's stamp stands in, which is therefore now set last. No stamp is renewed unless it is as new as it should be, by the agent or by the server's script. A link that leads to another directory than before, under a server or a rebuild, has the node compared with the primary.
Our first form had healthy standbys copied afresh after `CREATE TABLESPACE`, as a second tester found: stamps run ahead of the clock, and a new one has the clock's time until it is first set. Such a stamp is now not judged.

**Left.** Nothing can keep a mount from coming under a running server. Until the next stamp, for 2 s at most, its reads can be wrong. `RequiresMountsFor=` in the agent's unit prevents that.

**Test.** Those cases, in `test/known/fixed`.
