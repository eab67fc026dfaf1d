# The race detector and the fuzzers in CI

## The problem

CI never used `-race`, and ran only the seeds of its 12 fuzz targets. It took 13 to 15 minutes: `test/faults` alone for 300 s, and then the rest, of which
`test/protocol` took 450 to 540 s. All figures below come from a 32-core machine that was shared, at load averages of 50 to 660, so they say little about time.

## Races

| Option | Why, or why not |
|---|---|
| Every package under `-race` | The simulations start no goroutines, and were the slowest: `cluster` took 224 s, and `relay` had not finished after 10 minutes |
| Both ways for each package | Only argued. It would double the tests that mostly wait for servers |
| Packages that start goroutines, found by a search of their source, run only under `-race` | Chosen. Tests that count allocations run without it: the relay's hot path showed 1.2 to 2 a request under the detector |
| A race-built binary for all cluster tests | Only argued. Their limits on waits would measure the detector |
| Two light drills on a race-built binary (`test/races`) | Chosen. `GORACE` sends each process's reports to a file, so a killed proxy's count too |

**No race was found**, in the packages or in the drills. The first drill had every hazard, and fell 58 s behind its schedule once the proxies' restarts
had moved its sessions together; it too showed no race. The drills in CI are lighter. They pass on two shared cores, in 240 s, and a race planted in the proxy fails them.

## Fuzzing

`scripts/fuzz` finds its targets by searching the tests. Eleven are new: the configuration, a proxy's credential, stored verifiers, a server's side of a login, frontier
requests, markers, history files, `ALTER SYSTEM`'s file, node trees, catalog snapshots and the built-in database's log. What only `encoding/json` reads has none.
Nor have a backend's replies to the relay, which the simulation cuts at any byte but does not garble.

| Found | |
|---|---|
| A node tree with a `nextval` of no arguments panicked | Fixed. PostgreSQL stores no such tree |
| The frontier's old target failed within 5 s | The target was wrong: the parser ignores flags that it does not know. So it had never been fuzzed since it got flags |
| The log's target all but stood still | A torn length makes the scanner ask for up to 1 GiB before it reads. Left, since the pages are not touched until data comes; the target keeps lengths small |

Each of the 23 then ran for 150 s on two workers, through 41,000 to 3,500,000 inputs, and found nothing. CI gives each 10,000, by count, so that a slow machine checks as much.

## CI's time

Linting, fuzzing and the race build now run side by side, since each mostly waits for its own compilation of the SQL parser. `test/protocol` was the longest path: each of its
tests is one conversation, and only four ran at once. From 32 cores it runs eight, beside three other packages and two under the detector. No test was shortened.

## Two cores

`TestPromisesHoldUnderFaults` had once not finished after 10 minutes on two cores. It is slow, not stuck: there its seven drills run one after another, and a fault's length is set by timeouts.
Under `taskset` it took 1,006 s, and 54 to 325 s a drill, while other work shared those cores. `scripts/test` allows 80 minutes; a bare `go test` allows 10.
Five drills passed. In `wide` and `double`, at load averages of 100 to 330, statements waited up to 0.7 s beyond P7's limit. No answer was wrong.

## The fuzzers left CI

Their inputs are random, so CI's verdict on one commit could vary, and a find would refuse work that had nothing to do with it. Their seeds still run with the tests, and `scripts/fuzz` runs the rest on request.
