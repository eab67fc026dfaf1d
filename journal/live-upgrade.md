# Upgrading a proxy under its clients

[The keeper](keeper.md) has since replaced the first process, the gob parcels and most of the TLS relay that are chosen here.

## The problem

The documented upgrade was to start a second proxy and run `SHUTDOWN WAIT_FOR_CLIENTS` on the first. Its test passed
because the test's pool replaced each connection after 500 ms. The applications that Holdfast is for connect once and
stay. For them the old proxy either never exits, or ends each session with 57P01, which pgbench counts as an aborted client.

The way out was already in the design. An idle session is a value: settings, statements, sequence values. It needs
nothing of a failover, so it needs nothing of its process either, except a socket.

## Who is the process?

| Option | Why not |
|---|---|
| `exec` in place, as the agent does | Every session must be idle at one instant, so one long transaction stalls or fails the upgrade. TLS state and pinned backends die with the old image. A binary that fails after `exec` leaves nothing running |
| `cloudflare/tableflip` 1.2.3 | It refuses an upgrade while the previous process lives ("parent hasn't exited"), and ours may live for as long as one TLS client. It passes files only at the start, so sessions would need their own channel anyway. The process id changes |
| A new main process, announced by `sd_notify` | Each supervisor needs its own code: systemd, `holdfast up`, a container's init. While the old process lingers it is the new one's parent, so systemd would not get the new one's exit |
| A master and a worker from the start | Two processes for everyone, upgraded or not. Freezing or measuring the proxy by its id would stop working |
| **The first process stays, and passes signals on** | Chosen |

The first four were rejected by reading, and not built. The choice needs no change to any supervisor: `holdfast up` and
the unit's `Type=simple` were left as they were. Successors share a process group, so one `kill` reaches every generation.
Two socket pairs do the rest. All successors hold the *tether*, so either side sees the other's death. Only the serving
one holds the *baton*, so the first process can tell its death from a middle generation's ordinary exit.

The price is a first process of about 50 MB resident that maps the old binary until the next restart.

The new process says "ready" only when it has a live lease from the primary, which catches a wrong secret as well as a
wrong key. It then waits for consent before it accepts. Without that third message, the old process could time out and
kill a successor that had just taken clients.

## TLS: relay it, or keep serving it?

A `crypto/tls` connection cannot be exported. Both ways were built; the loser is
[`experiments/live-upgrade/keep-serving.patch`](../experiments/live-upgrade). 32 closed-loop clients did prepared point reads,
with pgbench, the proxy and PostgreSQL 15 sharing 3 cores of a busy AMD EPYC machine. Ranges are over 3 runs (2 for the last row).

| | Reads a second, before | After | Proxy CPU for each, before | After | Longest wait in the upgrade |
|---|---|---|---|---|---|
| Plain, socket passed | 27,800 to 36,400 | 25,700 to 33,100 | 16 to 21 µs | 18 to 22 µs | 42 to 44 ms |
| TLS, relayed | 18,900 to 26,300 | 15,200 to 20,500 | 22 to 27 µs | 41 to 51 µs | 40 to 44 ms |
| TLS, kept in the old process | 21,100 to 23,000 | 18,600 to 19,000 | 24 to 28 µs | 31 to 33 µs | 9 to 10 ms |

Nothing changes for the clients of the last row, so its drift is the machine's noise. The relay nearly doubles the processor time, over two processes.

The relay won all the same. In production nearly every session is on TLS, and ours never reconnect. Keeping them would mean:

- The upgrade reaches nobody. A fix for a wrong answer would be installed and not in force.
- `PAUSE`, `KILL`, a reload and the metrics would silently miss most sessions, for good.
- Each upgrade would leave another whole proxy, with its own share of the budget and an ageing control protocol.

The relay is 50 lines that know nothing of PostgreSQL. To the new process its socket is a plain client, so later upgrades
pass that on, and there is never more than one hop. Exporting the traffic keys to a record layer of our own would
remove the hop, but that is cryptography of our own, to save 20 µs.

One stream for all relayed sessions would also save most of that under load, by batching the extra sends and reads. It was not built. It needs flow control
of its own, and a way to pass one session of the stream on at the next upgrade. An old process that lacks it could not use it either.

## Moving a session

- **When.** At the end of the turn in which it became idle. A closed-loop client is idle only while its ReadyForQuery is still in
  our buffer, so waiting for an empty buffer would never move the busiest clients. The unsent bytes go with the session.
- **How many.** 16 at a time on each side, since nobody serves a session in transit. 5,000 sessions with 256 settings each, at
  2,000 reads a second, moved in 2.0 s. p99 went from 4.6 to 14 ms, and the longest wait was 58 ms. On TLS it was 1.9 s,
  6.5 to 13 ms and 71 ms, and the first process kept 128 MB. Each was run once, and no transaction failed.
- **The commit position** does not travel. It is a ticket of the old process's frontier, and a new ticket is later than every acknowledged commit.
- **The format** is gob with a version. JSON would have replaced the bytes of a LATIN1 setting. gob drops a renamed field
  in silence, so a file in format 1 is kept as a test.
- **Backend names** of statements are hashed with a seed of the process, and depend on settings at the time of the Parse that are no longer
  known. The old name is used as the new one's context: what was shared stays shared, and nothing else is.
- **The catalog.** Every other session has waited for it at login, and the rules assume one. A second login pass could
  have failed, during a failover, with a FATAL. So an empty catalog stands in, marked as out of date, which is a case that the rules already handle.
- **The cancel key.** Sessions were indexed by the key's 30-bit PID. With 20,000 arriving among 1,000 new ones, two would
  collide in 2% of upgrades. They are now indexed by the whole key.
- **The budget** needed nothing. The new process is one more proxy to the keeper, and the old one's share fades with its demand.
- **Listeners** stay. Moving one without a lost or repeated notification needs both processes to agree on a place in the stream.

To check the state, `churn.patch` moves every session after every request, and the protocol tests compare the replies with a direct connection's.
They pass, on 15 and 18, with cut connections and failovers. The first run had two failures, and neither was the hand-over's: one also
failed without the patch, and the other was the patch putting a used analyzer back, which no process does. Those two tests were run again after the fixes.

## What running the package showed

The package was run on Debian 12 with systemd 252, by the guide, on three database hosts and a proxy host.

| Found | Fix |
|---|---|
| The second package stopped at dpkg's question about `holdfast.toml`, since the example had gained a key. Unattended, it failed half configured | The file is no conffile. It is written once, if absent |
| needrestart lists the services after an upgrade, and in automatic mode would restart them | A rule that defers them |
| `systemctl start` and `reload` gave no sign of a mistake in the file | `--dry-run` before each |
| The default limit of five starts in 10 s would have ended the restarts of a service that fails at once | No limit |
| An agent's SIGUSR2 had the *old* binary check the file, and then ran `exec` on a binary that nobody had tried | The new binary does a dry run first |

Only the first was met by accident; the others were found by reading, and their fixes were then tried. Under 300 transactions a second, half of
them on TLS, came the package upgrade, two upgrades of the proxy and a refused one, an upgrade of each agent, a restart of the primary's service and a reboot of
the next primary. None of 19,729 transactions failed, and the table had 19,729 rows.

That run used systemd-nspawn. Emulated virtual machines served for a real reboot of the primary, which switched over, but could not carry
6 transactions a second: an idle agent took half of an emulated core.
