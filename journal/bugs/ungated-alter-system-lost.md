# Without the gate, a direct `ALTER SYSTEM` can be lost

Status: open
Cases: `ungated_alter_system_lost`

Found by the developers.

**How it shows.** The statement succeeds, the primary's host is lost, and the next primary has the old value.

**Cause.** The server answers before its agent has told the standbys. Nothing but [the gate](../log-gate.md) stands between that client and the server. No fix has been tried.
