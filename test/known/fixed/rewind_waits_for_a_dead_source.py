"""A rewind whose source falls silent goes on from the primary, so three nodes serve with one down (N8, C10).

Steps: three nodes. The primary crashes with a commit that no standby has, and begins its rewind, which reads from the remaining standby.
That standby's host then falls silent: its processes stop, and its packets are lost. The other two nodes are healthy, and reach each other.
With CONTROL=1 it falls silent once the rewind has ended. With FAULT=kill its processes die instead, so that their connections are reset.
Expected: a write succeeds within 45 s (or PATIENCE). The rewind takes under a second.
Before the fix: every write fails, and the node stays "rebuilding" with no problem reported, until TCP gives up, which took 16 minutes.
If the source is frozen and its kernel answers, that is for ever.
Cause: no query of a rebuild has a time limit (source.ask, source.read, matchInRounds and listFiles in internal/agent/postgres), their sockets have no
user timeout, and tendServer (internal/shared/cluster/server.go) ends a rebuild only for a new epoch, although the primary knows that the source is down.
"""

import os
import signal
import time

from lib import ask, background, case, family, isolate, need, need_program, send_signal, shell, within

READ = "SELECT pg_is_in_recovery() AND count(*) > 0 FROM pg_stat_activity WHERE application_name = 'holdfast rebuilding' AND query ~ 'pg_read_binary_file'"


def steps(db):
    db.setup("CREATE TABLE t AS SELECT n, repeat('x', 100) FROM generate_series(1, 300000) n", "CHECKPOINT")
    need(within(20, lambda: all(node.get("lag_bytes") == 0 for node in db.status()["nodes"])), "the standbys did not catch up")
    old, session = db.primary(), db.server()
    hosts = {name: [node["agent_pid"], *family(db.postmaster(name))] for name, node in db.nodes.items()}
    watchers, senders = {name: db.server(name) for name in db.standbys()}, db.stall_replication()
    background(ask, session, "UPDATE t SET n = -n WHERE n < 100000")
    time.sleep(0.5)
    db.crash(old)
    send_signal(signal.SIGKILL, senders)
    deadline = time.monotonic() + 20
    while not (source := next((name for name, watcher in watchers.items() if ask(watcher, READ) is True), None)):
        need(time.monotonic() < deadline, "no rewind was seen to read from the standby")
        watchers = {name: db.server(name) if watcher.closed else watcher for name, watcher in watchers.items()}
    port = int(db.nodes[source]["dsn"].rpartition(":")[2].partition("/")[0])
    if os.environ.get("CONTROL"):
        need(within(30, db.healthy), "the rewind did not end")
    db.freeze(silent := [hosts[source][0], *family(hosts[source][1])])
    if os.environ.get("FAULT") == "kill":
        send_signal(signal.SIGKILL, silent[1:])
    else:
        shell(f"nft 'table ip off {{ chain in {{ type filter hook input priority 0; tcp dport {port}-{port + 3} drop; tcp sport {port}-{port + 3} drop; }}; }}'")
        db.cleanup.callback(shell, "nft delete table ip off")
    began = time.monotonic()
    time.sleep(1)
    refusal = db.writes_within(int(os.environ.get("PATIENCE", 45)), "INSERT INTO t VALUES (0)")
    assert not refusal, f"with only {source} down, a write got {refusal} after {time.monotonic() - began:.0f} s; the nodes are {db.roles()}"


isolate("--net")
case(steps, before=lambda: need_program(["nft", "--version"], "nftables"))
