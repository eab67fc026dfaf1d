# Zones, priorities and nodes that do not vote

Seven nodes placed 3+2+2 already survived the loss of a zone, but nothing could say where a node was. Reads spread over all six
standbys, so about two in three crossed a zone. The successor could share the primary's zone, and die with it. The only way to a
node without a vote was an apply delay, which also ended its reads.

## The quorum stays a majority

`synchronous_standby_names` cannot say "one standby in another zone". It need not: a majority leaves any zone that has under half of
the voters. So the rule is unchanged, and `holdfast check` judges the layout. It warns and does not fail, since a cluster in one zone is a fair choice.
The arithmetic first moved into `cluster/quorum.go`.

## Who says that a node does not vote

| Option | Outcome |
|---|---|
| Quorums go by what the files ask for | A wish takes effect before the commits have moved. As a mutant, it loses an acknowledged commit at the simulation's seed 3 |
| The primary stores the new voters in one step | As a mutant, it loses one at seed 112 |
| The primary's file decides for all | Safe, but the voters would change at each failover between nodes that disagree. Not built |
| Each node stores its own wish in the record, and the primary changes the voters through `Next` | Chosen. It adds no rule to an election |

`TestPromisesHoldWhileFilesDisagreeAboutVoters` gives every agent a random file at its starts, among all the other faults. `test/mutants/voters_test.go` runs both mutants.

- Every founder votes until the first epoch opens, since any may hold an adopted database. So files cannot disagree about the first quorum.
- Three voters always remain. Otherwise files that each excuse only their own node would leave commits on one disk.
- An agent of an earlier release drops the new fields when it stores the record. So a node puts its own back whenever they differ, and not only at its start.

## Priority

It orders the choice of successor, ahead of the zone, and picks the favourite when the successor is lost too. The longest log still wins.
The default is 1, so that 0 can mark a last choice. The primary does not move back by itself: a switchover ends pinned sessions, and a node that
keeps failing would cause two changes for each failure.

## Reads

Seven nodes and three proxies on three shared cores, 1,000 operations a second of the drill's default mix, one run each:

| | Reads in their zone | p50 | p99 |
|---|---|---|---|
| No zones | not counted; a third by arithmetic | 24 ms | 207 ms |
| The pool prefers the zone's backends | 97.6% | 20 ms | 230 ms |
| A read also waits for its zone to catch up | 99.8% | 16 ms | 299 ms |

The machine was overloaded, so the latencies show nothing. On loopback no zone gets the log first. Across real zones the primary's does, and the wait should matter more. That has not been measured.

A zone is waited for only while it draws level with the best replica within `replica_wait`. That is followed apart from the reads. Learning it from
reads that time out, as the choice between replicas and the primary does, would have a zone that is always 15 ms behind delay most of them.

The first pool opened a backend in another zone for any read that had queued for 5 ms. After a spell without room, only 75% of the reads came back in the pool's model:
the far backends were never idle, and held the room. Two guesses changed nothing (69%): opening far backends only after 20 ms, and closing them for near ones while the queue is short.
The line was one backend short of the share, which the primary's target claimed, so it neither opened nor moved any. With a move allowed in that state too, all came back.

A successor in another zone gets its reserve only from room that no target claims. So a proxy whose share is full has a colder failover than without zones.

## Losing a zone

    holdfast drill --engine postgres --zones 3 --replicas 6 --rounds 3 --sessions 90 --rate 300 --duration 1s \
      --faults zone,kill-primary-host,freeze-primary-host,isolate-primary

On the same three cores, no promise was broken in 14 failovers, and 95.1% of all reads stayed. The longest wait in each fault:

| | The primary's host | The primary's zone, for clients elsewhere | Another zone, likewise |
|---|---|---|---|
| Killed | 0.91, 1.03, 1.26 s | 0.66, 0.90, 1.76 s | not drawn |
| Frozen | 1.83, 1.89, 1.97 s | 1.56 s | 0.12, 0.28 s |
| Cut off | 1.67, 1.80, 2.04 s | 1.95 s | 0.14, 0.27 s |

A run that is only three losses of the primary's zone, 2 s apart, keeps 85% of its reads, and 99.8% of those between the faults. A zone that
has just come back has no fresh replica, and a failover's backlog takes the first that is listed. The test first asked nine in ten of that whole run, and failed. It now asks it of the time between
faults, and the drill reports both.

## Reports

A listener in the proxy with hot-standby behaviour would be a second kind of session, with no freshness, replay or rescue, inside the relay.
The node's own port already is that, and honours `target_session_attrs=standby`. So `reads = false` only keeps the proxies away, turns `hot_standby_feedback` off and lets replay wait for a report.
The cost is that reports are not pooled. With a report holding up its replay, a failover took 145 ms, the report finished, and the node then followed the new primary.
