# Where a replica read's time goes, and asking the standbys

**The witnesses have been removed.** [The last section](#why-they-were-removed) says why; commit d05d809 still has them. The rule for a lone client stands.

**Decision.** While the primary is slow to answer, a proxy also asks the standbys' agents how far their servers have flushed, and a read waits only
for what a quorum may have. A client that reads alone and back to back is served by the primary.

The measurements that led to both were not kept. The figures here were taken afterwards, by switching each rule off.

## The problem

A replica may serve a read once it has replayed the primary's flush position. That covers every acknowledged commit, and more: log that is
still on its way to the standbys belongs to commits that nobody has been told of. On an idle network the difference is small. On a busy primary the log
takes long to leave, and every read waits for that journey.

## The options

| What a read must see | Verdict |
|---|---|
| The primary's flush position | Sound, and still the upper bound. It makes the read wait for unacknowledged log |
| The quorum's position in `pg_stat_replication` | Unsound. It falls when a standby acknowledges and dies, and a running maximum misses one that did so between two samples |
| **The highest position that a quorum may have, by the standbys' own word** | Chosen |
| The same, with their word also deciding what is safe to show | Built and left out ([the patch](../experiments/read-latency)). Its figures were not kept. It would put P7 on the same argument as P6 |

In the relay's simulation, with 1+2, a frontier round trip of about 4 ms and 8 ms for the log to reach the standbys, a read takes 8.1 ms on average with
witnesses and 16.2 ms without. That is the case that they are made for, and one seed.

On the fleet, with 1+6 on separate machines and the mix on 400 backends, they lower the median and do nothing for the tail. Three alternating runs:

| A second | | p50, ms | p99, ms | The busiest standby's CPU |
|---|---|---|---|---|
| 20,000 | With | 11-12 | 40-42 | 40-43% |
| | Without | 15-17 | 38-59 | 19-20% |
| 50,000, near capacity | With | 29-45 | 123-882 | 32-36% |
| | Without | 37-40 | 137-230 | 21-23% |

They cost each standby a query for each frontier request. So they are asked only while the frontier's round trip is over 3 ms, and over 0.6 ms for each standby. On one busy machine they are as slow
as the primary, so unless they answer in three quarters of its time, only one request in 32 goes to them.

## Why it is sound

A commit is acknowledged, or shown to a client, only once k of the n voting standbys have flushed it. That holds in every [commit mode](commit-mode.md). Ask each
standby after the read has arrived, and take one that has not answered to have everything. The k-th highest answer is then at or above every such commit.

| What could break that | Guard |
|---|---|
| A standby tells the primary more than it tells us | A receiver publishes its flush position before it replies. Its first reply gives the replay position, so the witness reports the greater of the two |
| A standby acknowledges, and restarts with less | A connection speaks for one receiver of one run of the server. The bound is never below the primary's flush position from after a new witness's first answer |
| The voters change | The primary's agent gives its flush position when it first saw the present voters, as a floor. It gives none during a change, and witnesses then count for nothing |
| A voter acknowledges, but may not serve reads, and so is not asked | The same: every voter must be listed |
| A standby follows another epoch | Its name holds the epoch, and the agent refuses to speak for any other. The primary's answer, with its lease, is still needed for each read |
| An agent of release 0.1.0, Patroni, the built-in database | Such a primary gives no floor, and such a standby never answers |
| PostgreSQL counts one standby twice | It could, and that lost commits too. [The standby's agent now prevents it](postgres-promotion.md#one-standby-that-counts-as-two) |

What is given up: a commit that waited for no standby is no longer covered. Only a session straight on the primary can make one.

## How we know

The simulation restarts voters with old disks and changes the quorum. `TestReadsAreFreshByTheWordOfRealWitnesses` delays the primary's agent by 20 ms and the log by 50 ms
or more, and plays nine faults on PostgreSQL. Between faults it requires reads that lack a row which the primary had flushed, since only a witness can have allowed those.

We then removed one safeguard at a time ([`experiments/witnesses`](../experiments/witnesses)), and all 12 mutants are caught. The real servers show a stale read for six:

| The mutant | Caught by |
|---|---|
| Counts one standby too many | Simulation, real servers |
| Takes an answer from before the read | Simulation, real servers |
| Takes a silent standby to have nothing | Simulation, real servers |
| Uses witnesses without a floor from the primary | Simulation, real servers |
| Gives a floor although a voter is not listed | The agent's tests, real servers |
| Reports only what is replayed | The agent's tests, real servers |
| Forgets earlier voters; forgets earlier receivers | Simulation |
| Keeps the floor when the voters change; speaks for a later receiver; speaks for another epoch | The agent's tests |
| Never asks | Simulation, real servers |

The sixth passed every test at first, since replay follows a flush within microseconds. The tests now pause it.

## The lone client

A frontier request serves all the reads that wait for it. A client with a proxy to itself shares it with nobody, so each of its reads costs
the primary a request through its agent, and that is dearer than the read. [We had kept such reads on replicas](replica-reads.md), so that a light load would still show that they work.
Now the primary takes them after a second of short reads back to back, and replicas still serve a client that pauses.

Real processes: 1+2 on PostgreSQL 18, loopback, `pgbench -S -M prepared` with one client and no writes. Median (range) of three alternating runs of
[`lone.sh`](../experiments/read-latency), on six cores of a 32-core VM whose others were busy:

| | A read takes, µs | CPU of the primary's server and agent for a read, µs |
|---|---|---|
| On replicas | 335 (291-354) | 269 (224-286) |
| **On the primary** | 174 (149-178) | 77 (61-86) |

The rule is off with `session` consistency, which needs no request, and while the primary's replies are held.

## Why they were removed

They were a second proof of P6, with seven guards of its own, for 4 ms at the median and nothing in the tail, at twice the standbys' CPU. What could have paid for that is
serving reads while the primary is gone. We worked that through, and did not build it.

The argument exists. Let Q be the k-th highest position that the standbys have flushed. No acknowledged commit is above Q, and every promotion keeps Q. So a standby that has replayed Q and
received no more may answer, provided that enough standbys say that they have nothing of a later epoch. But:

| | |
|---|---|
| In a crash | The WAL receivers exit within milliseconds, and a witness speaks for one receiver. So these witnesses are silent for the whole gap. Detaching then ends the standbys' queries |
| Only standbys at exactly Q qualify | One that is ahead shows what a promotion may lose, and one that is behind is stale. Under load that can be a single standby, or none if Q is inside a record, for all of the fleet's reads |
| A read rests on more than positions | Its analysis must be of the current catalog, and its standby's settings must be the primary's. The primary's agent vouches for both |
| The longest wait is a write's | It would not change |

A frozen host is the case that could gain: its standbys stay attached for a second, and reads wait all that time. That is still open. It needs a proof of the third row, and the seven guards again.
