# Stacking reads against head-of-line blocking

## The problem

Most of a pooler's time goes to system calls. Sending several sessions' reads to one backend in one write saves them, and
gave 2x to 3x in [`experiments/io-floor`](../experiments/io-floor). But a read behind a slow one has to wait for it, and
that prototype had only uniform point reads. So we measured the product with 1% slow reads, each a sum over 100,000 rows.

Both sides are in the product: `stack_depth = 1` turns stacking off. Only reads that are queued anyway are stacked, shapes
known to be slow never are, and reads stuck behind one that turns out slow are moved to another backend.

## The numbers

`go run ./bench --only stacking`: the mix, 1,000 clients, 32 backends, 1+2 on one 8-core VM, commit 25d9577. Median (range) of
three runs. The waits leave the slow reads out.

| | Closed loop, a second | With slow reads | Its p99, ms | p99 at 4,000 a second, with slow reads |
|---|---|---|---|---|
| PgBouncer | 11,839 (9,951-12,764) | 12,386 (11,163-13,946) | 113 (101-128) | 4.8 (4.4-5.2) |
| Depth 1 | 9,527 (9,034-10,562) | 8,852 (7,399-9,055) | 299 (274-371) | 56 (13-103) |
| Depth 4 | 12,986 (11,968-17,305) | 8,905 (8,295-9,685) | 286 (240-319) | 8.9 (8.6-10.2) |
| Depth 16 | 12,773 (12,092-21,068) | 10,507 (9,726-11,901) | 246 (246-268) | 12.4 (10.6-12.9) |
| Depth 64 | 16,045 (15,078-16,190) | 11,794 (10,500-11,963) | 262 (251-280) | 10.0 (9.7-15.4) |

## The choice

Depth 16. We expected stacking to buy throughput with tail latency, and found no such price: depth 1 has the worst p99 in
both loops. Depth 64 is a little ahead here, but in a single earlier run on 32 cores it fell to 7,592 with slow reads where 16
gave 13,350, and a deeper stack has more reads to move when its head is slow. The data do not separate the two.

On one small machine with slow reads, no depth beats PgBouncer, and its p99 is half ours. Replicas add no CPU there, and our
reads still wait for them.

## A stack of reads that stops short

One check follows a whole stack. If the last read had to wait for a reply, as for a Describe after a failover, no check was sent, and each read ahead waited for the agent: 7,400 a second in one large run.
A prototype predicted that wait before it stacked the read, and missed a tenth. The check is now sent within the waiting read's own request, whatever it waits for. It takes no snapshot that its Parse has not taken.
`TestReadsAheadOfOneThatWaitsHaveTheirCheck` fails without it.
