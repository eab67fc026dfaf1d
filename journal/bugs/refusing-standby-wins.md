# A standby that refused a setting won the election, and the setting was lost

Status: fixed
Cases: none

**Found by** the developers: it is what [an earlier fix](refused-override-counted.md) left.

**Cause.** The longest log wins. Only the successor could fetch what it lacked, and only 8 MB within 0.2 s.

**Fix.** A vote says whether the node's server has all of the newest overrides. If the best one's has not, a voter that has them fetches the log, of any length, and wins the tie.
The statement was acknowledged on a quorum that has them, so there is such a voter.

**Cost.** That failover takes up to five failure timeouts longer.

**Left.** If the fetch fails or takes longer, or that voter's log ends in an earlier epoch, the longest log wins without the value. Waiting on would keep the cluster down for a setting.

**Test.** `TestAStandbyThatRefusesASettingHandsItsLongerLogToOneThatHasIt`.
