# A standby dies between its last answer and its vote

Status: open
Cases: `standby_dies_before_its_vote`

Found by the developers.

**How it shows.** After a switchover, two healthy nodes of three serve nothing until the third returns.

**Cause.** The primary [asks first](primary-stops-with-no-successor.md), but votes as a restarted node once its server has stopped. The case pauses the standby's postmaster to widen that moment. No fix has been tried.
