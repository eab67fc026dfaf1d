# One client must not take a proxy down

**Decision.** A proxy has one bound on its memory. Large messages are counted before they are taken in, and all else is judged by what the collector finds alive. A session gets the loop for 2 ms at a time, and a panic ends only its session.

## The problem

| One client did this | And the proxy |
|---|---|
| 12,000 unnamed statements of 16 KiB in one transaction | grew by 300 MiB, since the log of replaced statements outlived the journal |
| Bound 60,000 portals | kept another client waiting for 10.9 s, in a linear search |
| Sent ten values of 50 MB | took 1.4 GB: the input doubled as it grew, and was copied again to the socket's buffer |

Each had its own mend. But they were found by trying, so there are more.

## Options for the bound

| Option | Result |
|---|---|
| A limit for each kind of thing | What we had. Their product is far beyond any machine, and two kinds had none |
| Count every byte against a budget | Only argued. It misses whatever nobody thought of, and statements' texts are shared: 40,000 sessions with the same 300 would count 6 GB for 150 KB |
| Go's memory limit alone | Only argued. It makes the collector run more, and refuses nothing |
| **Go's limit, and act on the live heap after each collection** | It sees everything, and costs the normal path nothing |

Sessions are weighed only when one must go. Large messages can arrive faster than collections, so they reserve their room at their header, and are refused there. They are then held once, in a buffer of their size,
and lent to the socket in parts.

Our first version refused logins for ever after one abuse: the heavy session had been ended, but a quiet proxy never collected again, and so never found out. It now asks for a collection each second while it is short.

The second still let one client lock the others out: a session that stayed between three and five eighths was left alone, and every login was refused. Trying each limit at ten times its size showed that.
Now a session with over a thirty-second of the bound goes before any login is refused. Reading that code again, we saw that a collection which began before the session was ended would report its memory
a second time, and every light session would be ended to make up for it. So what was freed is taken off the next report.

## Time

The same reasoning holds for stalls. Portals are in a map now, but other loops are quadratic too, such as a transaction's list of savepoints. So a session that has run for 2 ms waits for the next turn. The clock is read every 32 steps.

The log is written by a goroutine. A line waits a millisecond for it, unless another is waiting already, so a dying process still gets its last words out.

## Panics

A panic in a session's rules or in its backend's replies ends that session, after an 08007 unless it was only reading, and hangs up on the backend. Others on that backend recover as from any loss. A panic in the pools or the frontier
still ends the process, since nothing could say which sessions it had wronged. The simulation fails on any panic, so this hides none from it.


## Ten times each limit

[`tenfold.py`](../experiments/safety-costs) at a3e1b21, with `memory = "1GiB"` and PostgreSQL 15, on a 32-core machine that ran nothing else. A light client reads every 2 ms on the same proxy. The range of three runs.
The process never passed 799 MiB.

| One client, or a few, ask for | They get | After, s | The light client's longest wait, ms |
|---|---|---|---|
| A message of 2,000 MiB | 54000 | 0.0 | 2-7 |
| A value of 250 MiB | Its answer | 1.1-1.9 | 5-8 |
| A query of 200 MiB | Its answer | 3.8-5.2 | 13-17 |
| 100 values of 50 MiB at once | 5 to 8 answers, and 54000 for the rest | 0.8-1.0 | 23-45 |
| 40,960 settings | 54000 | 0.7-0.8 | 2-5 |
| 163,840 statements | 54000 | 0.2-0.3 | 24-27 |
| 16,000 statements of 160 KiB | 54000, once they fill the memory | 6.6-7.5 | 6-12 |
| 20,000 nested savepoints, each with a SET | Their answers | 7.2-8.7 | 4 |
| A transaction of 1,875 MiB | Its answers, with no journal | 19-21 | 8-9 |
| 2,000 clients, against a limit of 200 | 53300, in about 8 ms each | 13-17 | 19-21 |
| 600,000 portals | Their answers | 8-30 | 34-36 |

Earlier runs found two faults that the tests had not:

- In two runs of ten, the value of 250 MiB kept the light client for 154 and 189 ms. Go clears a new buffer unless all of it is fresh from the kernel, and that touches every page at once. The buffer now comes
  from a `strings.Builder`, which clears nothing. We inferred this cause and did not trace it, and three runs without the stall are weak evidence.
- In one run, logins were refused for 16 s and more with no heavy session left. A backend remembers its last user, and so kept all of the ended session's statements alive. A session now drops them when it closes,
  and the heap returns to 10 MB after each of the five largest attempts.

Nested savepoints still cost the proxy the square of their number: 80,000 took 20 s of its time, in slices. And a backend that once had 600,000 portals stays slow at savepoints, presumably since the server walks their table.
