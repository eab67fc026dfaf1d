# SIGUSR2 could end the agent

Status: fixed
Cases: `agent_upgrade_dies`

Found by the tester of the operator's tools, a model.

**How it showed.** An agent ended if its file named a port in use, or if SIGHUP came during its restart.

**Cause.** The dry run tried neither the addresses nor etcd's certificates. An `exec` resets every handler, and SIGHUP was caught only once the new agent was ready.

**Fix.** The dry run is told which addresses the running agent has, and tries the others and the certificates. SIGHUP and SIGUSR2 are ignored across the `exec`.

**Cost.** A reload during a restart is dropped. The new process reads the file anyway.

**Test.** `TestAnAgentOutlivesARestartOnAPortInUseAndReloadsDuringOne`.
