# What the first run at full size found

Every test passed, and one proxy was twice as fast as PgBouncer. Then we ran 12 proxies, 1+6 and 40,000 sessions on separate
machines with 2 ms round trips, and **replicas served 0.2% of the reads**. All 400 backends sat on the primary, which was 91%
busy beside standbys at 4%. It completed 38,000 of 60,000 a second and refused others with 53300.

Our first guess was that the shares had been filled on the primary while sessions opened, and never moved. The opposite was
true. A proxy's metrics showed half of its 33 backends *opening* at any moment. There were three loops, each of which made the
primary busier and so fed itself. None shows on loopback with one proxy.

| Cause | Change | Afterwards, single runs |
|---|---|---|
| A replica's backend idles between stacks of reads, and the primary's queue took it at once. The emptied pool then took one back | A backend is spare only after 100 ms, and busy ones move at most every 200 ms | Still 5% of reads on replicas at 30,000 a second, p99 844 ms |
| A read gave up on replicas 10 ms after it arrived. A busy primary takes that long to report positions, so it was sent every read | A replica is late only by a report that was asked for that long after the read arrived | 62%, p99 299 ms |
| The keeper forgot a proxy's demand in 30 ms. Real queues are burstier than its simulation, and each swing of the shares forked backends | A busy proxy's demand fades over a second | 77% at 45,000 a second; about 5 backends opened a second by a proxy, from 25 |

The last row also has huge pages on the servers, which make a fork cheaper, so it does not isolate the change. The agents in
that run and the later ones had the slow fade without its exception for idle proxies. With all three, the first load gave
52,000 a second with 95% of reads on replicas.

Pacing the moves had a cost: after a failover the new primary's pool starts empty, and the longest wait was 3.3 s with p99
normal after 5.5 s. Moves to a new primary are now unpaced for 2 s, and two runs gave 1.9 and 2.8 s, normal after 2.6 and 3.4 s.
That is still far from the 0.5 s we want. Writes resume within 0.2 to 0.4 s, so the time goes after the promotion; we suspect
the 300 logins and cold backends on the new primary, and have not shown it.

No test holds these four changes yet. The relay's simulation would need a cost for opening a backend to show them.

## What limits it now

The primary's CPU. It gives 13,000 writes a second directly, through PgBouncer and through Holdfast. Opening 40,000 sessions that each send
a string of 256 SETs took 92 s on one 32-core machine. The first guess was one round trip for each SET. It is wrong: the string
goes out in one piece, and takes 2 to 8 ms for one client. The cause is not known.

## Against the baseline

The tag `baseline` already had the event loop and stacking, so one proxy has changed little. One 8-core VM, 200,000 rows, three
alternating 2 s runs of `go run ./bench --sides Holdfast`:

| | `baseline` | 5526484 |
|---|---|---|
| Prepared point reads a second | 29,802 (29,258-32,871) | 29,606 (28,235-31,183) |
| Single UPDATEs | 4,663 (4,394-4,695) | 4,604 (4,128-4,754) |
| Reads whose text never repeats | 27,035 (25,647-28,082) | 25,356 (24,150-28,841) |
| Logins | 2,185 (2,075-2,637) | 2,696 (2,606-2,698) |
| One client, primary only, p50 in µs | 355 (351-392) | 328 (309-332) |
| One client, with replica reads | 980 (975-1,069) | 931 (826-966) |

Only the last two lie wholly outside the baseline's range. The same VM gave 44,609 prepared reads a quarter of an hour earlier,
with a million rows and 3 s runs; we take that for the host's drift, and did not run the peer beside this table to confirm it.
