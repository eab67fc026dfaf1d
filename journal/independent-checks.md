# Checks by testers who wrote none of the code

The testers are models. All of this is of commit a174877.

## Records of clients

The tester of the core recorded every request and reply, and held the record and the final rows to each promise. Nodes and proxies had network namespaces, and all shared five cores of a busy machine.
The faults were kills, pauses, partitions, old and empty disks, and killed workers and keepers. Seven nodes also lost zones.

| Nodes | PostgreSQL | Faults | Failovers | Writes | Violations |
|---|---|---|---|---|---|
| 3 | 18 | 53 | 39 | 55,587 | 73 |
| 7, starved: 3% to 7% idle, with 10% to 16% withheld by the host | 18 | 33 | 27 | 22,444 | 235 |
| 7, with fewer clients and kinds of work | 18 | 36 | 26 | 30,582 | 5 |
| 3, with single writes and reads, in the `async` mode | 15 | 33 | 23 | 321,587 | 0 |

No check of data failed.

| Violations | Cause |
|---|---|
| 207 requests took over 10 s | Not traced singly. 198 were in the starved run, and the other nine take row locks |
| 88 needless 08007s | [A listener's commit was called unknown](bugs/listeners-commit-called-unknown.md). Fixed since |
| 7 savepoints failed in a lost block | `savepoint_fails_in_a_snapshot_block`. Fixed since |
| 3 of 55P03 | Probably a Parse that met its own `lock_timeout` |
| 2 lone writes got 40001 | In one, a slow proxy used up its client's `idle_in_transaction_session_timeout` of 100 ms. The other is not confirmed |
| 1 early 57P03 | The documented repeat of an error that went to a Parse |
| 1 lost cancel | By its timing, the known one of a worker that dies as it reads a cancel |
| 2 listeners' commits were answered before their 08006 | A worker's death, as [the manual](../docs/keeper.md) says |
| 2 of 40001 after a hung worker | Probably a partly sent read. The other is not traced |

## Upgrades, old data and the package

By the tester of the operator's tools:

| Check | Result |
|---|---|
| A cluster of e453cbd is upgraded under load, one process at a time | No error, and no row lost or doubled, of 3,073 and 2,849 commits on PostgreSQL 18, 1,689 on 15 and 1,799 on the built-in database. But the next failover dropped every failover slot: `upgrade_then_failover_drops_slots`, fixed since |
| The same under Patroni, and four faults | None of 2,497 commits lost. Slow switchovers gave eight 57P03s |
| Data of 3599dc4, on both engines | All 2,094 rows are equal on three nodes |
| The demo outside the checkout | Passes from the unpacked Debian package and from the tarball. Installing the package was not tried |

## Drivers

The tester of clients saw no lost, doubled or partial write in 8,248 transactions, in six languages and through 22 faults.
