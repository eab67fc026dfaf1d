# Under Patroni 5, a promotion was refused although no commit could be lost

Status: fixed
Cases: none; found by reading Patroni's source

**Cause.** With no standby to name, Patroni 5.0.0 sets `synchronous_standby_names` to the last that it knew, or else to a placeholder. Up to 4.1.6 it sets `*`.
The agents took the placeholder for a standby's name. That was safe: no reply is released under it. But they refused any successor of such a primary, as one that the commits had not waited for.

**Fix.** The placeholder counts as `*` does, so the successor is judged by its position. No test runs Patroni 5.

**Test.** `TestRuleNamesNode` in `internal/observe`.
