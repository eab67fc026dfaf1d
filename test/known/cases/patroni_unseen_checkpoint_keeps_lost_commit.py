"""Under Patroni, a rewound standby shows nothing of a lost commit, also if the agent had not yet seen the checkpoint that it outlasted (P1, P7).

Steps: those of patroni_rewound_standby_keeps_lost_commit, but the COMMIT, the reads and the crash follow the checkpoint at once.
The primary's agent is paused meanwhile, which stands for the time between two of its looks. With CONTROL=1 it is not.
Expected: 1,000 rows.
Today: none, once the rewound standby is the primary.
Cause: the reads reach the standby before the agent has closed it to them, and had it make a restartpoint (journal/bugs/patroni-hints-of-a-lost-commit.md).
"""

import os
import signal
import socket
import time

from lib import HOLDFAST, MEMBERS, SPARE_PORT, Patroni, Wire, ask, background, begin_write, case, failed, give_credential, need, need_patroni, query, send_signal, within

LOGIN = {"port": SPARE_PORT, "user": "postgres", "password": "secret", "dbname": "postgres"}
COUNT = "SELECT count(*) FROM loads"


def steps(db):
    cluster, config = Patroni(db), db.root / "proxy.toml"
    config.write_text((db.root / "db1.toml").read_text().replace("[proxy]\n", f"[proxy]\nhttp = ''\nlisten = '127.0.0.1:{SPARE_PORT}'\n"))
    give_credential(config)
    cluster.run("proxy", [HOLDFAST, "proxy", "--config", config])
    need(within(20, lambda: not failed(db.once("SELECT 1", **LOGIN))), "the proxy does not serve")
    db.setup("CREATE TABLE loads AS SELECT generate_series(1, 1000) AS n", "VACUUM (FREEZE, ANALYZE) loads",
             "CREATE TABLE work (n int)", "CREATE TABLE other (n int)", "CREATE TABLE done (n int)", **LOGIN)
    (primary,), (sync,) = cluster.having("primary"), cluster.having("sync")
    (ahead,) = set(MEMBERS) - {primary, sync}
    readers = [Wire(db.connect(**LOGIN)) for _ in range(8)]
    for _ in range(20):  # so that every standby has backends open
        for answer in [background(reader.ask, query(COUNT)) for reader in readers]:
            answer.result()

    job = cluster.connect(primary)
    job.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM loads; TRUNCATE work; INSERT INTO done VALUES (1)")
    db.setup(*["INSERT INTO other VALUES (1)"] * 40, **LOGIN)
    direct, agent = cluster.connect(primary), [cluster.agents[primary].pid]
    sender = ask(direct, f"SELECT pid FROM pg_stat_replication WHERE application_name = '{sync}'")
    time.sleep(1.5)
    for _ in range(20):
        for answer in [background(reader.ask, query(COUNT)) for reader in readers]:
            answer.result()
    if not os.environ.get("CONTROL"):
        db.freeze(agent)
    direct.execute("CHECKPOINT")
    while not ask(direct, f"SELECT flush_lsn > checkpoint_lsn FROM pg_stat_replication, pg_control_checkpoint() WHERE pid = {sender}"):
        pass
    db.freeze([sender])
    commit = background(ask, job, "COMMIT")
    for reader in readers:
        time.sleep(0.005)
        reader.send(query(COUNT))
    time.sleep(0.4)
    for reader in readers:
        reader.socket.shutdown(socket.SHUT_RDWR)
    send_signal(signal.SIGKILL, [int((db.shared / primary / "postmaster.pid").read_text().split()[0]), sender])
    db.thaw([sender] + agent)
    outcome = commit.result(30)
    need(failed(outcome), "the commit was not lost")
    streams = f"SELECT count(*) FROM pg_stat_replication WHERE application_name = '{ahead}' AND state = 'streaming'"
    need(within(40, lambda: cluster.once(streams, sync) == 1 and not failed(db.once("INSERT INTO other VALUES (2)", **LOGIN))), "the cluster did not become whole again")

    need(within(20, lambda: cluster.having("sync")), "Patroni named no synchronous standby")
    if ahead not in cluster.having("sync"):
        need(cluster.rest(sync, "config", {"synchronous_node_count": 2}, "PATCH"), "Patroni took no second synchronous standby")
    need(within(20, lambda: ahead in cluster.having("sync")), "the rewound standby did not become synchronous")
    time.sleep(1)
    need(cluster.rest(sync, "switchover", {"leader": sync, "candidate": ahead}), "the switchover failed")
    need(within(30, lambda: not failed(db.once("INSERT INTO other VALUES (3)", **LOGIN))), "no primary serves")
    session = db.connect(**LOGIN)
    need(not failed(begin_write(session)), "no primary serves")
    left = ask(session, COUNT)
    need(not failed(left) and ask(session, "SELECT count(*) FROM done") == 0, "the commit was not lost")
    assert left == 1000, f"the DELETE did not commit, but {left} of the 1000 acknowledged rows are left"


case(steps, before=need_patroni, replicas=0)
