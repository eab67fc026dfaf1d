# A warm successor

*Its backends now [plan samples](few-backends.md) of the primary's statements.*

**Decision.** The primary names its successor. That standby wins elections by fetching the little log that it lacks, and proxies keep backends open on it.
Those backends do not plan the writes in advance. This reverses part of [an earlier entry](failover-wait.md).

## The problem

On separate machines, with an application's traffic on 12 proxies, 400 backends and 1+6, writes resumed 0.5 s after a crash, but clients waited 1 to 10 s.
The new primary took 115 to 190 logins a second while it had a backlog. Nothing could be ready, since nobody knew who would win. A tie went to the first name,
which was often the node that had just been rebuilt.

All figures below are from one machine, whose 32 cores had a load average of 30 to 250 from other work. Trust the counts, not the waits.

## Making it win

| Way | Verdict |
|---|---|
| Only break ties | It would have won 25 of the 43 crashes below |
| Accept any winner that has every acknowledged commit | Argued. It changes the safety rule, needs more votes, and gains nothing on 1+2. Each standby that is ahead must be rewound before it can help with the barrier |
| Make it a required part of every quorum | Argued. `synchronous_standby_names` cannot say "this one and any two", every commit would wait for one node, and others could still be ahead |
| Copy the missing bytes between the agents | Argued. It would save a login, but the agent would write PostgreSQL's log beside a running server |
| **Stream them from the best voter, settle, and vote again** | Chosen. The longest log still wins, so no rule changes. Its first vote stands meanwhile, and it acknowledges under a name that no quorum has |

On PostgreSQL 18 as 1+6, with 600 writes a second, the primary's server was killed 43 times in three minutes, each time a second after the cluster had healed:

| The successor | Crashes | The election took longer by |
|---|---|---|
| Had the longest log, or tied | 25 | |
| Fetched, and won | 14 | 33 to 195 ms, median 61. The first eight, before the machine got busier: 33 to 67 |
| Did not finish its fetch in time | 3 | 0.2 s |
| Was passed over with no fetch, we assume for a late vote | 1 | |

It lacked 0.2 to 6 KB in the cases that we looked at. The drill found no violation. Its waits mean nothing, as it never caught up between crashes.
In the simulation the successor wins 200 of 200, half of them after being cut off from the last commits.

## Backends

The earlier trial used only the budget's slack, and a busy fleet has none. So the reserve also comes from the other replicas, and serves reads.
In the scheduler's test, with a share of 33 and six replicas, the successor holds 15 of the replicas' 18 backends and does a quarter of their work.

Two things were found only by logging every login and hang-up around a real crash:

- **Busy backends were closed at the new epoch,** 4 of one proxy's 7 on the standbys. Reads go on being sent while the dead primary's lease lasts. Now the reads start over and the backend stays.
  One with messages in flight is kept only on the winner, since another node may be ahead of the fork.
- **The target was the wrong size.** A lightly loaded line had a target of 2 and used 7 in its bursts, and a backlog starts from a quarter of the share. With the target alone the winner had 17 ready, and opened 30.

A first version took a primary's backend after 5 s of idling. It opened 11 and 37 backends in 3 calm seconds, against 0 and 2 with no reserve. It now waits until the line has opened none for 10 s.

## What each part gains

The `app` mix at 1,000 a second with 30% writes, on 1+2, 3 proxies and 120 backends. Alternating runs, all shown, over the 1.5 s after the crash:

| | No reserve, and busy backends closed | **Reserve** | Reserve and rehearsal |
|---|---|---|---|
| Backends on the winner beforehand | 17, 18, 15 | **41, 40, 38** | 16, 44, 35 |
| Opened there | 36, 46, 37 | **5, 6, 16** | 74, 16, 23 |
| Its server's cores | 1.50, 2.18, 2.25 | **1.79, 1.71, 1.72** | 1.57, 1.50, 1.81 |
| Plans for 100 statements | 63, 67, 65 | **60, 60, 62** | 66, 47, 45 |
| Planning, ms | 261, 596, 345 | **292, 226, 250** | 478, 263, 270 |
| Gap in writes, ms | 248, 203, 243 | **248, 165, 292** | 366, 361, 354 |
| Longest wait, ms | 335, 561, 507 | **360, 337, 567** | 2,445, 710, 645 |
| Both standbys' cores, before the crash | 0.98, 1.12, 1.20 | **1.23, 1.01, 1.29** | 1.01, 1.12, 1.15 |

The first run with rehearsal was overloaded before its crash. The reserve saves most of the logins. **A shorter wait is not shown:** at this load the wait was already near the gap,
and five of six runs at 4,000 a second of the `busy` mix were overloaded before the crash. It has to be measured on separate machines.

## Rehearsal lost

[It works](../experiments/rehearsal): after a promotion, statements run on the plans that the standby made. But planning was a tenth of the winner's CPU, and we could see no saving in it.
The figures above count a fraction of a second of rehearsals too, so the saving is understated. We did not find out why its gaps were longer.

On this mix even the old primary planned over 99% of its writes, 20 s into a run. Six tenants have 600 texts each, and unnamed and simple statements are planned every time anyway.
An application with a few dozen named statements would gain more, but it also warms up sooner. That did not justify 255 lines in the relay that send statements which no client asked for.

## What it costs

- The fetch adds 30 to 70 ms to two failovers in five, and 0.2 s at worst. An election waits up to 60 ms for the successor's vote, even if it has died too.
- In calm, no cost showed above the noise: see the table's last row. The successor has the memory of its extra backends.
- After a failover the other replicas have fewer backends than before, and open more.
- A primary whose queue takes the whole share leaves no reserve, and is followed by a cold one.

## Not done

The successor's buffers are not kept like the primary's. It has only what replay and its part of the reads bring in.
