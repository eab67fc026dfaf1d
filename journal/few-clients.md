# What a few clients wait for

**Decision.** Beside writes, the primary serves the short reads of a proxy that has at most 12 sessions reading. Replicas still get the first second, and a read every 50 ms.
The frontier's requests are spaced by the primary's CPU, and not only by its queue.

## The problem

Most programs have a few connections, and send one statement after another. [`few.py`](../experiments/frontier-cost) plays that. A *page* is four reads and a write, and *both* is three reads and a block of a read and a write.
One client's page took three times as long as directly, and brought 5.8 frontier requests. Each costs the primary's host about 170 µs, which is more than the read that it spares.

## Options

| The primary serves short reads | Verdict |
|---|---|
| Whenever it has CPU to spare | The quickest, and argued only. No load short of the peak would show that the replicas work, or warm them |
| For a few sessions, also with no writes | Argued only. Four such clients get a quarter of PgBouncer's rate, so it would gain. But that load is how people check that reads reach the replicas |
| For a session that has written lately | Argued only. It misses programs that connect for each request |
| **For a few open sessions, once the log has kept moving for a second** | Chosen. It ends when the fleet has more backends runnable there than it needs, and leaves a zone's reads in their zone |

The price: a test with a few clients now reaches the replicas only 20 times a second. `proxy.light_reads` turns the rule off, and the tests' own clusters set it.

## What it gains

PostgreSQL 18 as 1+2 and one proxy, on ten cores of a quiet machine. Median µs of each of three alternating runs, after the first 1.2 s.

| Load | Direct | On replicas | With the rule |
|---|---|---|---|
| Page, 1 client | 921-1,020 | 3,108, 3,017, 3,166 | 1,789, 1,963, 1,850 |
| Both, 4 clients | 1,140-1,227 | 4,924, 5,340, 5,322 | 3,450, 3,731, 3,514 |
| Both, 8 clients | 1,027-1,089 | 6,488, 6,853, 6,407 | 5,081, 4,900, 4,965 |
| Both, 4 clients at 100 a second | 805-901 | 4,012, 4,144, 3,687 | 2,806, 2,789, 2,703 |

**That is still two to five times direct.** The rest is each request's way through the proxy's one thread, and the statements that it adds.
On four shared cores a lone read took 159 and 174 µs, against 62 and 66 directly and 130 and 146 through PgBouncer. That adds 1.4 times what PgBouncer does; noisier runs gave 1.9.
With `--mode rate --window 2s` on those cores, Django, Rails and SQLAlchemy got 49% to 57% of their direct rate, and PDO 23%. Half of such a window is before the rule begins, and few of their reads are outside blocks.

A wrong guess was that [the rounds](rounds.md) were most of the rest. A build that sent none was no quicker, within the noise of two runs.

## A primary that is short of CPU

Requests were spaced only by the queue for its backends, and not at all while replicas answered blocks' reads, which under an ORM's load is always. The agent and its sessions then took 0.6 of the primary's two cores.
The gap now also rises to 5 ms as its cores go from 70% to 100% in use, if the fleet's own backends are what fills them. The first version left the shorter gap for a few eager readers, and saved little: in an open loop most readers are waiting too.

The `orm` mix by [`account.py`](../experiments/primary-account), with two cores for the primary, four proxies and 512 sessions. Three alternating runs, with only this change in effect.

| Offered a second | | Before | After |
|---|---|---|---|
| 1,700 | p99, ms | 1,620, 741, 120 | 163, 153, 134 |
| | The agent and its sessions, µs an operation | 343, 373, 419 | 388, 388, 387 |
| 2,300, which is too much | Served a second | 1,974, 1,936, 2,090 | 1,951, 2,094, 2,266 |
| | Frontier requests an operation | 1.28, 1.34, 1.26 | 0.71, 0.75, 0.80 |
| | The agent and its sessions, µs | 306, 319, 283 | 273, 254, 240 |

So it halves the requests under overload and saves about a sixth of the agent's time. The rates overlap. Most of the agent's time is elsewhere: looks at the catalog, the proxies' questions about load, and its idle work.

## What gained nothing, or was not built

**Shorter gaps in a large fleet.** The plain mix at 20,000 a second, with 12 proxies and 1+6, two runs each. The host's own speed decided more than the gaps did, so they stay.

| For each proxy: reads' gap, the fleet's | Calm p50, ms | Requests an operation | The agent, µs |
|---|---|---|---|
| **250, 400 µs** | 11.6, 7.2 | 0.19, 0.24 | 34, 32 |
| 100, 200 | 11.3, 12.4 | 0.25, 0.24 | 36, 39 |
| 40, 100 | 6.5, 12.1 | 0.45, 0.34 | 37, 39 |

An agent that pushed could spare only the requests for a safe position, since a read needs a sample that began after it arrived. It was not built, as twice the requests gained nothing.

**A silent host.** In those six runs the winner was promoted after 1.03 to 1.09 s, leases came at 1.10 to 1.20, the replays were over at 1.19 to 1.53, and the longest wait was 2.2 to 3.8 s.
At 1,000 a second the replays were over at 1.08 and 1.09 s, and the longest waits were 1.27 and 1.35. So no timer is at fault. The replays probably wait in the proxies behind a second's backlog of reads, which was not traced, and the writes' backlog then meets a cold primary.

**A migration.** Small DDL statements took 15 to 19 ms each, against 7 to 8 on a direct connection, whose DDL the agent announces too. Each makes six calls to the agent.
Up to three are announcements of 2 to 3 ms: a push, a frontier request, a fetch and a quote. The agent reads the changed objects in 4 to 6 ms, over six or seven round trips.
Fetching at the push, and ending the announcement before the check's refresh, would save perhaps a fifth. Neither was built.

**An idle cluster** took 0.39 of a core with 6,900 switches of thread a second. Half of the agents' time is still Go's scheduler and monitor, and [the options](idle-cluster.md) are as they were.
