# `pg-upgrade` refused a slot whose consumer had read everything

Status: fixed
Cases: `major_upgrade_refuses_a_drained_slot`

Found by a tester, a model.

**How it showed.** From 17 on, in the outage: the slot "has not consumed the WAL yet".

**Cause.** PostgreSQL saves a slot's confirmed position now and then, and at a clean shutdown. An agent stops its server as a crash would.

**Fix.** A stopping primary with slots notes their positions and its timeline, and the upgrade advances its copy's slots to them. A clean shutdown at every stop would wait for a checkpoint and for the consumers.

**Test.** The case.
