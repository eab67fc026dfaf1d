# Logical slots follow the primary

**The problem.** With PostgreSQL's own failover slots, [a consumer missed 20 of 20 acknowledged rows](bugs/logical-slot-skips-commits.md) and kept a lost transaction. Dropping every slot at a failover was safe, and cost each consumer a new copy of the data.

## Holding the consumer back

| Way | Verdict |
|---|---|
| List every standby in `synchronized_standby_slots` | Tried. The stream stalls while one is down |
| Hold the stream in the proxy, by the frontier | Argued. It works on any release, but not for a direct consumer, and the new primary could not tell that there had been one |
| **List as many standbys as a commit needs, and swap them** | Built. With the primary any such set is a majority, so a swap needs no care. A change of voters first lists a slot that does not exist, as does every start of a server |

Before 17.7 and 18.1 a missing slot in that setting fails parallel queries, by PostgreSQL's own history, and the agent's slots are often missing. So those releases carry no slot.

## Proving it afterwards

A copy's `failover` flag says only what was so when it was copied. So the primary lists its slots in `pg_replication_origin`, with its epoch, and a new primary keeps a copy only if the last epoch that opened, or a later one, listed it.
A file on each standby would have needed no commit, but is stale on one that has been away. The epoch covers a primary whose agent is of an earlier release.

Reading PostgreSQL's source showed three ways for a consumer to get beyond the quorum all the same:

- The slot loses its option, or is made again without it, while replication stalls.
- A table's first copy for a subscription ends at the start of a new slot, and making a slot waits for no standby. The apply worker then passes over that table's changes below there.
- A crashed primary comes back as a standby, which waits for nobody, and a direct consumer reads the end of its log.

One mechanism closes them: [the gate](log-gate.md) holds `START_REPLICATION ... LOGICAL` until the agent has brought the listing up to date and committed a barrier. On a standby the agent ends the sender instead.

## The copies

| Way | Verdict |
|---|---|
| PostgreSQL's worker | Read, not built. It sleeps up to 30 s, restarts after 10 s, and completes a copy only once the consumer has passed the standby's own horizon. A rewound node would have no copy while the consumer is down |
| Copy the slot's file, as Patroni does | Argued. It takes a restart of the standby |
| **`pg_sync_replication_slots()` each second, with an anchor** | Built. A temporary physical slot, moved back by hot standby feedback, tells the standby that it has the catalog rows and the log. With [the primary's saved snapshot](bugs/slot-copy-misses-changes.md), the copy is complete at the first call |

Backends do not see the horizon go back, so [a promotion may end the older ones](bugs/promoted-copy-loses-catalog-rows.md).

The sync's login is a replication connection, or the primary's agent would count it as a direct client's.

## The disk

A standby cannot drop a copy. So the agent lowers `max_slot_wal_keep_size` and runs a checkpoint, which works on any server. A fixed share of the disk would not do, since the tables may have taken the rest.

## Cost

With `wal_level = replica`: one query at each start of the server. With `logical` and no failover slot: a query twice a second. A vote then has one query more.
With slots, the first barrier has a login and five statements more, each standby logs in to the primary twice a second, and a swap is a reload.

## Measured

On three shared cores with PostgreSQL 18, five nodes went through 20 failovers in 125 s. The subscription got each of 26,589 commits once and in order. `pg_recvlogical` missed none and got no other,
but got most several times: it waits 5 s to reconnect, and the next failover often came before it had confirmed anything. A dead standby held the streams for 0.16 to 0.42 s, and a frozen one for 0.6 s, on 17 too.

`TestTransactionsArriveWholeThroughFailovers -failovers 30`, on four shared cores with PostgreSQL 18.6, has three readers and a subscription beside transactions of up to 5 s. Its 30 rounds are 16 crashes and 22 switchovers, 8 of them to a node that has just been rewound and 7 to one that has just been copied.

| Nodes | Took | Transactions | Missing, partial or uncommitted, for any consumer | Slots lost |
|---|---|---|---|---|
| 3 | 138 s | 3,870 | 0 | 0 |
| 7 | 280 s | 2,188 | 0 | 0 |

## Left

- A node that has been copied anew has the slot only once the consumer has passed the start of that node's log.
- A consumer that calls `pg_logical_slot_get_changes` directly on a crashed primary, once that is back as a standby, can read commits that are then lost, as any direct reader can.

**Tests.** `test/streams`; `TestACopyIsKeptOnlyIfItsConsumerWasHeldBack` and `TestAnAbandonedSlotCannotFillTheDisk` in `internal/agent/postgres`.
