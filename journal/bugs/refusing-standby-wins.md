# A standby that refused a setting won the election, and the setting was lost

Status: fixed
Cases: `refusing_standby_wins`

**Found by** the developers: it is what [an earlier fix](refused-override-counted.md) left.

**Cause.** The longest log wins. Only the successor could fetch what it lacked, and only 8 MB within 0.2 s.

**Fixed where the log can be fetched.** A vote says whether the node's server has all of the newest overrides. If the best one's has not, a voter that has them fetches the log, of any length, and wins the tie.
The statement was acknowledged on a quorum that has them, so there is such a voter. It fetches again for as long as that gets it further, so a slow link or one broken connection loses nothing.

**Cost.** That failover takes as long as the fetch, and ten failure timeouts longer if that gets nothing, as when its source dies.

**Fixed where no commit can rest on that log.** If the fetches fail, the election counts the voters with longer logs as absent. If it could still go ahead, as of five nodes with four up, the voter that has the value wins.

**What that left.** Otherwise, if two fetches get nothing or that voter's log ends in an earlier epoch, the longest log wins without the value. The case stages that on three nodes, with a `max_stack_depth` above one standby's limit and a segment missing from its log.
Only that node has the last commits, and its server cannot run with the value, so no primary can have both. Waiting without end would keep the cluster down for good if that node no longer has the log that the other needs.
The winner could pass the value on without running with it. But `ALTER SYSTEM RESET` would then leave no trace in its file, so an acknowledged reset would be lost instead.
A stand-in value under that name would leave a trace, but could not be told from an `ALTER SYSTEM` that sets the same, and the primary would still answer without the value.

**Fix.** The statement [fails if a voter refuses the value](../server-settings.md#holding-the-statement), and a node that refuses one gets no vote. The rules above remain for a server without a gate. The case now accepts that failure, if no node keeps the value.

**A case that passed by mistake.** It stopped the fetch's WAL sender once that showed in the process list. By then some log had gone out, so no fetch counted as vain, and the third one finished.

**Tests.** `TestAStandbyThatRefusesASettingHandsItsLongerLogToOneThatHasIt`, `TestAFetchForASettingGoesOnWhileItGetsFurther` and `TestALogThatCannotBeFetchedIsPassedOverForASettingIfNoCommitRestsOnIt`. `TestADirectAlterSystemWaitsForTheStandbys` in `internal/agent` has the refusal.
