# The fleet stopped waiting for a claim that was under way

Status: fixed

**Found by** "ten crashes" of `TestHoldersAndListenersWithTheDefaults`, in 2 runs of 6 with two clusters on two cores. The holder got 08006 just after "the replays are over", with `other_work_waited` at 1.01 s. Both were the winner's first promotion.

**Cause.** The fleet waits for a proxy until it has made no headway for 1 s. Only replays counted as headway, so all five stages of a claim had to fit in that second.
And an agent's first scans each created `pg_walinspect` in turn, waiting for its name, although the first had learnt all that the others needed.

**Fix.** Each stage of a claim is headway, as is each hub that listens again. One scan creates the extension, and the others wait for its result.

**Still so.** A single stage that takes over 1 s ends the holder. With four clusters on two cores, where a failover took up to 8 s, the test still fails.

**Cost.** Other work can wait for slow claims for up to 5 s, as it does for slow replays.

**Tests.** `TestEachStageOfAClaimIsHeadway` and `TestTheFirstScansCreateTheExtensionOnce`.
