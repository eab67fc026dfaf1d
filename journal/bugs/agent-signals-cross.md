# An agent's stop, restart and switchover get in each other's way

Status: partly fixed
Cases: `stop_during_upgrade_is_lost`, `second_sigterm_skips_the_switchover`, `stop_during_switchover_fails_over`; open: `stop_during_the_exec_kills_the_agent`

**Found by** the tester of the operator's tools, a model. All fail on e453cbd too. SIGTERM just after SIGUSR2 was lost, or stopped the primary with no switchover, or killed the agent.
A second SIGTERM or a SIGUSR2 gave a stop's switchover up. SIGTERM during `holdfast switchover` stopped the primary at once. Blocks got 40001.

**Cause.** Signals were read from a channel only at some points, and any that followed SIGTERM meant "hurry". Nothing crossed the exec.
A new agent was not yet the primary when it took the signal. A stop that found a switchover under way took that as the failure of its own.

**Fix.** Package `agent/signals` turns signals into requests that stay, and only SIGINT hurries. A stop overtakes a restart during its dry run, and after that is passed on in the environment.
A new agent first resumes its role, for as long as the standbys wait for it. Switchovers, the restart and the stop take turns.
A stop lets a switchover that is under way try for half of its own 10 s, since that may be waiting for a standby or a slot that the stop can do without. The command then says that the agent is stopping.

**A miss.** Under load the case still got 40001 now and then: the new agent's switchover waited only for the proxies that had linked to it again. It now waits for those of its predecessor's roster too, for up to 3 s from its start.

**Left open.** From the exec until the new process's first package is initialised, SIGTERM or SIGINT kills the agent and leaves its server running, as a crash of the agent does.
On a loaded machine that package runs 1.4 ms into an initialisation of 79 ms, but the exec itself took over 20 ms.
By the source of Go's runtime, it unblocks SIGTERM and installs its own deadly handler before any package runs, so neither blocking nor ignoring the signal helps.
A process that stood by would be killed with the service. Only a parent that stays, as the proxy has, would close the gap.

**Cost.** SIGUSR2 waits for a switchover, and a switchover is refused during a dry run. A second SIGTERM no longer cuts a stop short. A stop within 5 s of a restart may wait out that time if no standby is fit.

**Tests.** The three cases, in `test/known/fixed`, `TestARequestToStopOutlastsARestart` and `TestADrainWaitsForTheProxiesOfTheLastAgent`.
