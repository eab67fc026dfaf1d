# Splitting `control`, and what is written once

## The two sides of the protocol

`control` held the proxy's client and the agent's server in one namespace, and nine of its files had parts of both.
To learn which process ran a function, a reader had to follow its callers.

| Option | Result |
|---|---|
| **Types and frames stay in `control`; the sides go to `control/client` and `control/server`** | Chosen. The relay, which uses only the types, needed no edit |
| A fourth package for paths and messages, so that the relay cannot see them | Argued only. One more import in every file of both sides, against a mistake that nobody has made |

The type checker placed each declaration, by which side reaches it. Neither side turned out to call the other.
`ClientConfig` first went to the client, but the agent's own client takes it too, so the agent would have linked the proxy's side. It is shared.
The split added about 200 lines, nearly all of them package clauses and imports. It changed no logic and no byte on the wire, and was not timed.

## Copies

| What | Now |
|---|---|
| Sleeping until a context ends, six functions; waking a goroutine without blocking, five places | `wait` |
| `LSN` and `Position` | `cluster`'s, which `control` names too |
| Making a JSON call and answering one, three times each | `httpjson` |

Three that look like copies stay:

- `Failover` is `Took` in the cluster record and `took_ns` in the status. One type would change a stored format or a documented one. A Go conversion joins them, so the compiler keeps their fields equal.
- A proxy's stream waits for a 101 before it speaks, and an agent's link speaks at once and must keep working with older agents. They share only the call to `Hijack`.
- Roles come by a stream and by a call. [The stream never retries](login.md), and the call is what waits for a primary. The agent answers both with one function.

A search for repeated runs of six lines outside the relay found one real copy, in a test; the rest were lists of imports and tables.
`deadcode` found two functions that only tests call, and the portable event loop. `LoadCatalog` is gone, `LogTails` serves several packages' tests, and the loop is what runs off Linux.

## The analyzer's cache

`effects/cache.go` has a hand-written table of 16,384 slots. [On otter](../experiments/query-cache) it is about 75 lines shorter, and its test of the bound passes.

CPU time of the whole process, in ns an operation: the median of seven alternating runs, and their range. The machine was shared and heavily overloaded, so wall time was of no use.

| | Own table | otter 2.4.0 |
|---|---|---|
| A point read, cached | 156 (97-182) | 186 (142-220) |
| `set_config`, cached in two steps | 349 (220-392) | 380 (272-505) |
| A long query of an ORM, cached | 1,194 (1,014-1,317) | 1,140 (895-1,326) |
| 1,000 shapes in turn | 170 (113-225) | 157 (140-255) |
| 10,000 shapes in turn | 715 (599-964), 11% missed | 487 (244-529), none missed |
| 25,000 shapes in turn | 2,364 (1,658-2,684), 49% missed | 807 (612-1,173), none missed |
| A point read that is never repeated | 4,651 (2,731-4,907) | 7,181 (6,597-7,518) |

The guess was that a library would lose on hits. Those ranges overlap, although the best runs favour the table by about 45 ns.
It loses on texts that come once, by half, with 15 allocations in place of 12. The table stays, since the library was to be taken only at no loss.

The comparison showed a weakness: at 10,000 short shapes the table misses for want of slots, long before its 16 MiB are used.
More sets should mend that, at 12 bytes a slot for each database. That was not built.
