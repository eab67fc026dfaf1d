# Three tests depended on the machine's speed

Status: fixed
Cases: `TestEachHazardCatchesItsMisdeed/setval`, `TestRestartedPrimaryShowsNothingUnreplicated`

**Found by** a run of CI beside other work, at a load average of 300 on 32 cores. Neither was the product's fault.

**The drill's sabotage** repeats a `setval` and requires the drill to notice. That shows only if another session draws after each of the two, and the saboteur slept 50 ms in the hope of it. It now waits for both draws.

**The Patroni test** connected straight to a server that it had crashed, which was still recovering. It now waits until the server takes connections. Both assert what they did.

**In a later run,** `TestLargeTransactionsReachStandbysAmongSmallOnes` gave its writers 20 s for work that takes 5 s under the race detector. It now waits for the standby's rows first, and then reads the writers' replies.

Three more tests of the first run could not start their cluster in 90 s. The logs show `initdb` and the first copy taking over 40 s on a saturated disk.
