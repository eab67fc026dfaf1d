# A crash under 40,000 sessions

**Decision.** A follower that is short of the fork is woken when it has streamed the old timeline. One session's description of a statement serves the others. The agent's priority stays.

## The problem

With 12 proxies, 1+6 and 400 backends on one machine, a crash at 20,000 operations a second cost 1 to 37 s. The aim is 0.5 s.
All runs are of [`one-machine.py`](../experiments/fleet), on a quiet virtual machine of 32 cores with Linux 6.18 and PostgreSQL 18. Each line is one run. Everything shares all cores unless it says otherwise.

## The agent's priority

An earlier study found that nice -15 starved the proxies. The plain mix, at the level that [the switch](../experiments/failure-timers/raised-level.patch) gives, on commit dd79a80d or just after:

| Nice | Withheld by the host | Calm p99, ms: usual; worst 100 ms | Longest waits, ms |
|---|---|---|---|
| -15 | 10% | 181; 572 | 15,541, 12,799, 8,614 |
| Never set | 0 while calm, and 146 s in all | 26; 118 | 524, 2,879, 936 |
| -15 | 0 | 17; 52 | 578, 249, 526 |
| -5 | 0 | 22; 481 | 622, 293, 476 |
| -5 | 2% | 22; 33 | 522, 388, 361 |
| 0 | 0 | 16; 20 | 379, 294, 503 |
| 0 | 0 | 15; 27 | 325, 456, 471 |
| 0, with servers, proxies and clients apart | 0 | 15; 18 | 328, 495, 306 |

**A wrong guess.** The first two rows seemed to confirm the study. But the first lost a tenth of its cores to its host, and on the next machine the level made little difference.
What is left of the effect is in the worst 100 ms. A rule that raises the agent only while its cores are all busy was designed and not built: the agent has to run in order to notice,
and [at nice 0 it went without a core for seconds](agent-priority.md#needless-failovers). It is worth building if a run near capacity shows a difference.

## A sleep of 100 ms

The new primary's first commit took either 19 to 65 ms or 108 to 144 ms, in 36 crashes, and 23 were slow. Under a light load on another machine, none of three was.

With seven nodes, a follower is often short of the fork. It streams the rest of the old timeline, and PostgreSQL takes that stream's end for a failure of the source.
It then sleeps out what is left of `wal_retrieve_retry_interval` before it asks for the new timeline.

| Option | Verdict |
|---|---|
| A shorter interval | Only argued. A standby with no primary would log a failure at that rate, and subscriptions' workers restart by the same setting |
| **The agent wakes the startup process whenever it finds it in that sleep, for one interval** | In the next 8 crashes of seven nodes the first commit took 23 to 47 ms |

## Descriptions

After a failover or a change to the schema, a backend that lacks a statement must describe it before it runs, in case its columns have changed. That was remembered for each session, so each paid a round trip with its backend held.
It is now remembered for each user and database too, by statement and by the settings that bear on parsing. Its gain was not measured alone.
Keeping the count of changes across an epoch would save the first wait too. It needs a proof that the new primary's catalog has the same columns, which the agent's copy does not hold.

## Where it stands

Commit 7153e353. CPU is in µs for an operation that was offered, so an overloaded row understates it.

| Mix, sessions and rate | Calm p99, ms | Longest waits, ms | The primary | The standbys | The proxies | Idle |
|---|---|---|---|---|---|---|
| Plain, 40,000, 20,000 | 53 | 687, 357, 506, 361, 433 | 233 | 298 | 231 | 42% |
| `app`, 40,000, 5,000 | 97 | 667 | 1,040 | 1,789 | 976 | 31% |
| `app`, 40,000, 8,000 | 7,692 | Overloaded | 707 | 935 | 659 | 22% |
| `app`, 8,000, 10,000 | 14,733 | Overloaded | 593 | 782 | 531 | 19% |
| `orm`, 8,000, 3,000, as 1+2 with four proxies | 99 | 315 | 1,426 | 1,171 | 1,197 | 55% |
| The same at 6,000 | 18,696 | Overloaded | 726 | 551 | 743 | 44% |

With the plain mix, proxies hear of the winner after 75 to 95 ms, have a lease at 105 to 135, and are past the replays at 150 to 225. The rest is the backlog.

**The `app` mix is far from 20,000.** At 8,000 it takes 2.6 ms of CPU an operation in all, so 32 cores could carry about 12,000. It stops sooner, with 170 to 190 of the primary's backends held.
With 40,000 sessions nearly every statement is its session's first use, so an operation is 2.5 requests. It brings 15 settings, and one in four finds that its backend has had an invalidation.
On `orm` the four proxies' threads are full at about 4,500. In a profile on busy cores, the sweep over waiting sessions took 10% to 17% of an overloaded proxy, and working out footprints 9% to 13%. Neither has been changed.

[Commit ec23977a beside ea48181](earlier-figures.md#a-crash-under-40000-sessions) meets 0.5 s in five crashes of five with the cores apart, and in none with them shared on a host that withheld 4%.
A silent host costs 1.9 to 2.3 s against the aim of 1.3: other work may run at 1.3 to 1.45 s, and a second of backlog then takes as long again to clear.
