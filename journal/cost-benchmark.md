# Measuring what a transaction costs each host

**The problem.** The drill measures waits at a fixed rate, with few of real applications' habits. It missed a threefold loss of capacity, since it read no setting by a computed name.

| Option | Verdict |
|---|---|
| pgbench and sysbench from a script | What `experiments/safety-costs` does. They check no answer |
| An earlier proxy on today's agents | What `--before` did. The agents' CPU is part of the primary's, so each build now has its own cluster |
| Times in CI | They vary by a factor of two on shared hosts. `test/cost` holds counts instead |
| **Workloads in `./bench`, with an audit of what was stored** | Built. `bench/habits.go` has them, and the drill's `app` mix has the same habits in small shares |

**What failed.** Adding up `/proc` once gave a negative time for one run. A backend had ended between its parent's reading and its own. A family is now read again if its parent has reaped a child meanwhile.

**Wrong guess.** We took direct connections for the harmless side. On two cores they [starved the agent](bugs/waits-past-the-limit.md), and the primary was replaced. The benchmark now stops if that happens.

The figures are in [the manual](earlier-figures.md#against-direct-connections). On the `app` mix the primary did as much for each operation as it does directly, until that was [profiled](primary-cpu.md).
