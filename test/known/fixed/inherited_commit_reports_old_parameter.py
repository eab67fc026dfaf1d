"""A commit that is acknowledged after a worker's death does not tell the client that its SET was undone.

Steps: BEGIN; SET timezone = 'Etc/GMT-10'; INSERT; COMMIT. The proxy's worker is killed while the commit waits for the standbys.
CONTROL=1 leaves the kill out.
Expected: if COMMIT is acknowledged, the last TimeZone that the client was told is still Etc/GMT-10. The session then has
that value, or ends with FATAL 08006 (docs/keeper.md). After SET LOCAL the client is told the old value again.
Before: between COMMIT's tag and its ReadyForQuery comes a ParameterStatus with the value from before the transaction,
as after a rollback. FATAL 08006 follows at the next request.
Cause: internal/proxy/relay/resume.go, TakeOver, sets w.params to in.standing, the values from before the transaction. carryOn and
replyInherited leave that in place when the verdict is "committed", so ready (output.go) announces it. After a failover,
inferParameters (parameters.go) prevents this.
"""
import os
import signal
from pathlib import Path

from lib import ask, background, case, failed, need, send_signal, wait_for

ZONE = "Etc/GMT-10"


def workers(cluster):
    pids = cluster.proxy_pids()
    return [pid for pid in pids if int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1]) in pids]


def steps(cluster):
    cluster.setup("create table t (i int)")
    for command in "SET LOCAL", "SET":
        wait_for(cluster.healthy, "the cluster is not whole")
        session, server, victims = cluster.connect(), cluster.server(), workers(cluster)
        need(victims, "the proxy has no worker")
        want = ZONE if command == "SET" else session.info.parameter_status("TimeZone")
        for sql in "BEGIN", f"{command} timezone = '{ZONE}'", "insert into t values (1)":
            session.execute(sql)
        senders = cluster.stall_replication()
        commit = background(ask, session, "COMMIT")
        wait_for(lambda: ask(server, "select count(*) > 0 from pg_stat_activity where wait_event = 'SyncRep' and pid in "
                                     "(select pid from pg_locks where relation = 't'::regclass)") is True,
                 "the commit did not wait for the standbys")
        if not os.environ.get("CONTROL"):
            send_signal(signal.SIGKILL, victims)
        cluster.thaw(senders)
        if failed(commit.result(30)):
            continue  # an explicit error
        told = session.info.parameter_status("TimeZone")
        has = ask(session, "show timezone")
        assert told == want, f"{command} timezone = '{ZONE}' committed, and with the acknowledgement the client was told {told}; then: {has}"
        assert failed(has) or has == want, f"after {command} and COMMIT the session has {has}, not {want}"


case(steps)
