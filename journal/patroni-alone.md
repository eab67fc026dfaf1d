# Three races under Patroni: ours, or Patroni's?

**Problem.** Three open cases lose data under Patroni. In each, the agent races a promotion or a signal that it does not control.
Their entries argued that Patroni alone fares no better, but nobody had run it.

**Method.** [`alone.py`](../experiments/patroni-alone/README.md) runs each case's own file, with a sleeping process in each agent's place. None of them uses a proxy.
Patroni 3.0.2, on PostgreSQL 15 and 18, twice each.

| Case | With no Holdfast | Its `CONTROL=1`, with no Holdfast (once on each) |
|---|---|---|
| `patroni_unshielded_worker` | 4 of 4: the publisher is told that a row is safe which no standby has | No cancel, no harm |
| `patroni_unseen_slot_skips_commits` | 4 of 4: the stream lacks a committed row | Not run: it waits for an agent |
| `patroni_copied_standby_leaves_hole` | 4 of 4: the archive lacks the backlog | The hole is there even if no standby was copied |

**Options.**

| | For | Against |
|---|---|---|
| More guards | Narrower windows | No window closes: Patroni does not wait for the agent |
| Refuse to run beside subscriptions, slots or an archive | About 1,300 lines fewer | Users would have the harm always, in place of rarely |
| Keep the guards, and state the limits | | The cases stay open |

**Decision.** The last. The three are in [the manual's limits](../docs/patroni.md#what-it-cannot-guard-against), and CI still runs them.
The third has since [been fixed](bugs/patroni-forgets-archive-hole.md): it was no race, since the other servers still had the files.
That page used to say that the agent only observes. It now lists what the agent changes, and by what means.

**Not run.** Patroni 4 and 5.
