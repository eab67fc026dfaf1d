# Under Patroni, a commit that no standby had was acknowledged or shown

Status: fixed
Cases: `patroni_consumer_acknowledges`, `patroni_mode_turned_off`, `patroni_standby_counts_twice`, `patroni_postmaster_killed`, D2, D3, D4, D16

**Found by** the tester of the operator's tools, a model. Commits were lost after a logical decoding consumer had met `synchronous_standby_names = '*'`, after synchronous mode was turned off, after a standby had counted twice, and when a killed postmaster let a backend show one.

**Cause.** The proxy took the end of the server's wait as proof, and so did the agent's barrier. Holdfast does not own that server, so it cannot keep the wait from ending early. The agent also counted any sender that the setting admitted.

**Fix.** Under Patroni every frontier says `Hold` and `Wary`. A reply, a commit's too, goes out once every standby that the setting gives by name has flushed what the primary had. Barriers wait for the same.
Under `*` nobody counts. Requiring all of them closes D2: each listed standby has every commit since it was listed. A new list counts only once a majority of the agents has it on disk, with the position that was safe until then.

**Cost.** With one client on a busy machine, the median single write went from 1.1 to 1.4 ms, and a statement inside a transaction from 0.3 to 0.9 ms. A failover takes up to `loop_wait` longer, since Patroni promotes with `*`.
In one pair of drills side by side, holding replies took the wait after a killed server from 2.8 to 4.9 s, and the others by under a second. On a starved machine the drill's backlog took far longer to clear.
`synchronous_mode=quorum` waits for its slowest standby. That mode needs Patroni 4, and only its rule was tested.

**Test.** `TestTheServersWordAcknowledgesNothing` in `test/patroni`, and `TestOnlyWhatEveryNamedStandbyHasIsSafe` and `TestANewRuleIsOnDiskBeforeItIsAnswered` in `internal/observe`. The four cases were run with one line added, which gives the proxy its credential.
