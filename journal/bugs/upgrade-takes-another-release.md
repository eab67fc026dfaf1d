# SIGUSR2 takes a file with which the agent loses its server

Status: fixed
Cases: `upgrade_takes_another_release`

**Found by** the tester of the operator's tools, a model. With a `pg_bin` of another major release, or another `engine`, `data_dir` or `dir`, the node stayed down and its old server ran on.
`holdfast check` and the dry run also passed a malformed `agent.hba`, with which the server's next start failed. It fails on e453cbd too.

**Cause.** The dry run compared nothing with the running agent or its database, and nothing read the rules.

**Fix.** The agent tells the dry run its name, engine and directories, and a change is refused. So are programs of another release than the data, and a move to Patroni. An agent of e453cbd does not tell, so only those two are checked there.
The rules are judged by a postmaster, on a temporary copy of the control file. A parser of our own would have refused what PostgreSQL takes.
Rules that name another file are passed over, and so are all on a host with no database yet.

**Not done.** A missing library in `shared_preload_libraries` still shows only at the server's start.

**Cost.** About 0.1 s for a check, if `agent.hba` is set.

**Test.** The case.
