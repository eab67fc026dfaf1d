# An application with 40,000 sessions

**Decision.** Six changes to scheduling, and none to what a server is asked. **The aim of 20,000 operations a second on the `app` mix was not shown.**
The last runs at full size were overloaded at 9,000, and came before the largest change. The work also found [a wrong answer](bugs/read-leaves-its-settings.md).

## The problem

With 12 proxies, 400 backends and 1+6 on 32 cores, the mix collapsed at 8,000 a second while a third of the cores were idle.
We expected the servers' work to be the cause: 15 settings and 2.5 requests for each operation. It was the time for which backends are held.

All runs at full size are single ones of `one-machine.py`, 5 s after 10 s, with [accounts and switches](../experiments/app-mix), on a virtual machine of 32 cores. The others are on four cores of a busy one, so trust their counts.

## What a server executes

Microseconds for an operation by the servers' logs of each message, at 600 a second on the busy machine. Logging about doubles them.

| | The primary | The standbys |
|---|---|---|
| The clients' statements, with parsing and planning | 265 | 505 |
| Samples that the successor plans, and Parses of writes | | 100 |
| Preludes and loans | 85 | 310 |
| The replica's position | | 100 |
| Checks | 65 | 80 |
| Markers, commits and sequences | 105 | |
| The time of the last reload | 12 | 13 |

Nine in ten of the clients' statements are planned, as a session's first five runs are on a direct connection. Planning the proxy's own takes about a tenth as long.

## Where backends are held

The mean number in each state, at 9,000 a second on commit fed6a262. Those that are freed and granted again within a turn count as idle.

| | Waiting for the client | For the server's reply to be read | For a refresh | For a block's read on a replica | Pinned | Idle |
|---|---|---|---|---|---|---|
| The primary's | 74 | 78 | 18 | 23 | 13 | 35 |
| The replicas' | | 16 | 65 | | | 115 |

The primary itself showed one backend running. A turn took about 15 ms, so a block of ten trips held its backend for over 200 ms. And 77 backends a second were closed and opened.

**Reads collapsed by a loop.** Temporary functions and `ANALYZE` set off nearly every stack's check, and the stack then keeps its backend for the refresh, 30 to 60 ms.
A Parse that was stacked behind such a read had that wait counted as its shape's cost. A third of all waiting reads then needed a backend to themselves, and each ended the stack ahead of it. Stacks averaged under three reads.

## Each suspect by itself

| Switch | Offered | Served | Refused | Note |
|---|---|---|---|---|
| None | 9,000 | 7,201 | 7,957 | |
| Known Parses answered in the proxy | 9,000 | 7,616 | 10,237 | The host withheld 13% |
| Invalidations ignored | 9,000 | 6,093 | 6,711 | The host withheld 24% |
| No slow shapes, and no limit on a node | 9,000 | 8,164 | 3,021 | Half as many preludes |
| No samples, no rule for constants, and only needed settings on the primary | 9,000 | 7,720 | 4,002 | |
| All of those but the limit | 15,000 | 15,251 | 9,040 | 1,190 µs in all, against 2,020. The p99 was still 7 s |

Four of those six runs had one violation each, which we did not read. The wrong answer above was found afterwards, with no switch.

## Each change

| Change | Measured by | Before | After |
|---|---|---|---|
| **A read's cost ends with its own reply,** also behind one that waits for a refresh. **On a replica a stack passes reads that cannot join it** | Reads queued for replicas, on four cores beside 15 temporary functions a second. One run, of both together | 779 | 8 |
| | Served of 1,200 a second | 800 | 1,125 |
| **A shape's cost leaves out the proxy's own delay,** which is how late its last two turns began | Only a test. It did not end the loop above | | |
| **A tenant gets the backend that last served its schemas,** and otherwise the one that has idled longest of eight | Preludes for an operation on `app`, and on `orm`. One run | 0.76, 1.81 | 0.56, 1.62 |
| | Statements prepared again, on `app` | 0.29 | 0.21 |
| **The budget is not divided again because a proxy is slow to let go,** and less often the longer the whole fleet is overloaded | Backends closed for a lower share each second, at full size | 30 | 6 |
| **A line that has just been given a backend yields none to a brief standstill** | Closed in 10 s of a simulation | 60 | Under 40 |
| **`holdfast up` gives each proxy a session.** The kernel shares cores by sessions, so all proxies and the load together weighed as much as one backend | Not measured alone | | |

With all but the first, the full size served 8,139 of 9,000 and refused 1,800. It served 9,124 of 13,000.

With all of them, one proxy and 24 backends were offered 900 a second beside those temporary functions, while other work filled the machine. The builds took turns, and differ in other changes too:

| | Served a second | Median, ms | Refused |
|---|---|---|---|
| Commit 10bb769e | 551, 449, 601 | 4,104, 6,194, 4,104 | 359, 402, 406 |
| Commit 493959fa | 759, 978, 802 | 1,144, 441, 1,119 | 541, 463, 559 |

So both were overloaded, and the new one refused more. In the one run that had accounts, its queue was the primary's.

## Tried and left out

| Option | Result |
|---|---|
| Nice -10 for the proxies | 10,021 of 13,000, against 9,124, and 9,114 with the clients raised too. That is within the noise |
| Holding back every move that undoes another within 2 s | Moves fell from 14 a second to 8 on four cores, but two floods no longer reached their weighted parts in 2 s |
| Doubling the pause between divisions of the budget while they keep coming | A shift of load between proxies was followed too slowly. The pause now grows only while the loads do not fit |
| An exact answer to a known Parse | Only argued. The unsafe switch answered 0.57 Parses for an operation, of 1.8 checkouts, but the first runs then prepared more. An exact one needs a refresh after each Parse has arrived, which also vouches for rights, locks and the configuration. Its key needs the role, so fewer would be known |
| Only the needed settings for the primary | 12.3 settings for an operation became 11.1 |

## What is left

- A replica's backend is held through the refresh, which is three trips to the agent. If the frontier said how far the log is known to have no change of a definition, a read's position would be proof enough.
- A block holds its backend for two trips at each statement that its session has not prepared. The primary's line is therefore bound by the length of a turn, and by how soon clients get a core.
- In overload the fleet still closed about 30 backends a second, half of them for moves between lines.

## Wrong guesses

- That the limit on a node held reads back while its backends idled. They were only sampled between a turn's replies and its grants.
- That the proxy's own delay made shapes look slow. That was built first. A count of each rise by its caller then showed the wait for the refresh.
