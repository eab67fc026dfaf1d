# A round of the voters behind every request

**Decision.** With each turn's requests a proxy asks as few standbys' agents as make a majority with the primary whether they have promised a later epoch. The replies wait for the answer.
[The log takes its place](#the-log-as-a-round) where it can.

## The problem

[A lease](lease-at-send.md) is measured on the proxy's clock. A hypervisor can pause a host together with all its clocks, and a proxy that had been paused with the former primary then [answered a read without an acknowledged row](bugs/what-the-promises-assume.md).
A pause can fall between any two instructions, so only a word from another host, asked for after the request arrived, can rule it out.

## Whom to ask

| Option | Verdict |
|---|---|
| `CLOCK_BOOTTIME`, or the wall clock | Free, and the wall clock would pass the case, which stops only one clock. A real pause stops them all |
| The primary's agent asks the standbys for each frontier request | Two round trips in series, and every read in a block would need a frontier request, which costs the primary a query. Argued only |
| The proxy asks every standby | Twice the cost with three nodes, six times with seven. Argued only |
| **The proxy asks as few standbys as will do** | Chosen. It asks all once an answer is 1 ms later than twice the usual, and in every 64th round, so it finds the nearest |

The primary counts unasked: a node votes only with its server stopped, and the reply or the frontier shows that it ran. A proxy that reaches no standby's agent asks the primary's after 20 ms,
which answers once a quorum has acknowledged a later heartbeat. That needs no clock either, but each request then takes 20 to 120 ms. While the voters change, a round needs a majority of both sets.

The question names the epoch, so the connections outlast a failover. An agent answers from its snapshot, which its loop publishes before it sends a vote.
An answer that also had the standby's position would let reads go on with no primary.

## Where the reply waits

| Option | Verdict, the first two by reading the code |
|---|---|
| Behind the outbox, on the client's socket | A reply that cannot be confirmed could only be answered by closing the connection, also in an ordinary partition |
| In the outbox, as an unproven claim | "Unproven" also means that a commit may be lost, and so decides whether a pinned session or a sequence value survives. Half of all replies would have taken that path |
| **Unread, ahead of the relay's rules** | Chosen. It is as if the network were slower, which those rules allow for already. A connection's end waits behind it |

The first version let such input be lost with its epoch, on the guess that a round is always over before the standbys promise. After a postmaster's crash they promise within milliseconds, and the next epoch opens before the lease is out.
So the drill, on a loaded machine, saw a write get 08007 with "it did commit", whose reply had been in the proxy all along. The input is now read and held before the epoch ends. `TestAReplyThatWaitsForItsRoundOutlivesItsEpoch` forces that.

A reply that is held anyway, from a replica or in the `async` mode, is read at once and checks its round with its claim, so its backend is not kept.

## The cost

PostgreSQL 18, three nodes and one proxy. All of them and `pgbench -M prepared` shared three cores of a busy machine, so the standbys' work counts against the throughput.
Medians of three alternating runs of 3 s, before and after. CPU is in µs for a transaction.

| | Transactions a second | The proxy's CPU | The primary's agent | Both standbys' agents |
|---|---|---|---|---|
| A block of four reads, 1 client | 910, 823 | 381, 500 | 113, 107 | 143, 391 |
| The same, 16 clients | 4,140, 3,346 | 132, 159 | 22, 28 | 26, 60 |
| `-S`, 1 client | 4,249, 3,576 | 83, 114 | 46, 52 | 27, 92 |
| `-S`, 32 clients | 21,580, 20,469 | 23.0, 24.6 | 14.0, 14.8 | 5.1, 9.8 |
| `-N`, 1 client | 466, 448 | 364, 457 | 229, 230 | 244, 386 |
| `-N`, 16 clients | 1,969, 1,843 | 149, 170 | 52, 61 | 47, 91 |

A round costs the proxy about 30 µs and a standby's agent about 60, mostly to wake a thread. A lone read takes 45 µs longer. The busier the proxy, the more requests share a round. The primary's agent is sent nothing; its column moves with the rate, since its idle work is shared out too.

This is a cost on every transaction for a rare fault, and no sound design without one was found. Where the nearest standby is further from the proxy than the primary is, a short statement takes that round trip. That was not measured.

## On a real network

The first timers were constants that suited loopback: a repeat to every standby after 1 ms, and a new round each 0.25 ms. With round trips of 6 ms every standby always seemed silent.
[The fleet](fleet-at-peak.md) then sent four times as many packets for rounds as for statements, and a lone read in the simulation took 33 questions where 3 would do.

The timers now follow the measured round trip, and at most two rounds overlap. That read takes under 3.3 questions (`TestDistantStandbysAreNotTakenForSilent`).
Asking one witness, whose own lease an election would wait out, would cost a third as much with seven nodes. It was not built: it fails if three hosts are paused together, which is a weaker promise.

## The log as a round

At a light load nearly every operation had a round of its own, and a busy proxy sent one each turn.

| Option | Verdict |
|---|---|
| The primary's agent asks the voters beside each sample, and its answer is the round | The plan, and argued only. It saves rounds only as far as proxies share samples, and moves a write, a read and a waking for each voter to the host that is shortest of CPU. It also needs a new version of the frames |
| A read's round leaves with its frontier request, and not with its turn | Chosen. The read waits for that request anyway |
| **The quorum has some of the log that the primary had not flushed when the read arrived** | Chosen. A standby is sent only what is flushed, and detaches before it promises. So no later epoch had opened. The two positions are in the answers already, of old agents too |
| A single write's own commit, in the `sync` mode too | Chosen, by the same argument |

Flushed is enough. The first guess was that it takes the inserted position, which an answer passes less often.

Both go without a round by a forecast, and ask for it afterwards if that was wrong, which costs a round trip. Reads do so while the log has vouched for most of the last few dozen. After a write that committed nothing, and so needed a round and a frontier request, the next 32 take their round along.
A pinned session always does, since an unproven reply decides whether it survives. So does a read under `consistency = "session"`, whose ticket can be older than the read.

Rounds a second by [`account.py`](../experiments/frontier-cost), on PostgreSQL 18 and four shared cores, with only this change:

| Proxies, nodes | Operations a second | Before | After |
|---|---|---|---|
| 2, 1+2 | 3,000, 30% of them writes | 759, 791 | 290, 463 |
| 12, 1+2 | 2,000, 15% writes | 1,602, 1,271 | 1,404, 1,349 |
| 12, 1+2 | 2,000 reads | 1,559 | 1,568 |

So it gains little until commits are closer together than a proxy's frontier requests. Below that a read has one answer, and nothing to compare it with. A single write's count in `test/cost` went from one round to none.
Rates at which the log should vouch for nearly all reads did not fit on those cores. `TestTheLogVouchesForReadsOnlyByWhatFollowsThem` has a deposed primary hear late of its last writes, and fails if reaching the position counts as passing it.

## One client

A lone client's prepared read took 54 to 66 µs directly, 166 to 212 through PgBouncer, and 262 to 450 through a proxy, in three alternating runs on four cores of a crowded machine. So it adds 1.7 to 2.7 times what PgBouncer does, and **the aim of 1.2 is missed**.
The primary serves such reads, and each has a round, which probably takes longer than the query.
Answering rounds from [a desk](frontier.md#one-goroutine-for-all-proxies), [as a patch](../experiments/frontier-cost/rounds-at-a-desk.patch), gained nothing: medians of 12 alternating runs were 365 µs without it and 395 with it, and the standbys' agents used the same. They set no timers, so Go woke only one thread already.

## What is left

- Each statement of a block on the primary has its round, and so does a lone client's read there.
- Under Patroni the agents have no promises to tell of, and during an upgrade an older agent cannot be asked. The lease is then all there is.
- The proxy takes the voters from its view. It would ask the wrong ones if they changed while it was paused, and a removed voter was paused along with it, before the agents ended its backends 3 s later.
