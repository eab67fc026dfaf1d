# A standby that refused a setting won the election, and the setting was lost

Status: open
Cases: `refusing_standby_wins`

**Found by** the developers: it is what [an earlier fix](refused-override-counted.md) left.

**Cause.** The longest log wins. Only the successor could fetch what it lacked, and only 8 MB within 0.2 s.

**Fixed where the log can be fetched.** A vote says whether the node's server has all of the newest overrides. If the best one's has not, a voter that has them fetches the log, of any length, and wins the tie.
The statement was acknowledged on a quorum that has them, so there is such a voter.

**Cost.** That failover takes up to five failure timeouts longer.

**Left.** If the fetch fails or takes longer, or that voter's log ends in an earlier epoch, the longest log wins without the value. The case stages that with a `max_stack_depth` above one standby's limit, and a stopped WAL sender.
Only that node has the last commits, and its server cannot run with the value. So the one other choice is to wait, for ever if the fetch never works, and keep the cluster down for a setting.

**Test.** `TestAStandbyThatRefusesASettingHandsItsLongerLogToOneThatHasIt`. The case is an expected failure.
