"""Under Patroni, a standby that is rewound shows nothing of a commit that the failover lost (P1, P6, P7, Y1).

Steps: three members, set up as docs/patroni.md says. Commit 1,000 rows. A repeatable-read transaction deletes them, empties a work table and notes that it is done. Other commits and
a checkpoint pass. The synchronous standby falls behind for half a second, in which the transaction sends COMMIT, and other clients count the rows,
wait in vain and leave. The primary's server crashes. Patroni promotes the synchronous standby, the COMMIT gets an error, and Patroni rewinds the other standby.
Switch over to that one, and count the rows. With CONTROL=1 nobody reads in that half second.
Expected: 1,000 rows, unless the transaction has committed.
Today: the COMMIT gets 08007 or 40001 and its note is not there, yet the rewound standby has no rows. Once it is the primary they are gone for everybody.
Cause: that of journal/bugs/hints-of-a-lost-commit.md, whose fix is in Holdfast's own rewind alone. The proxy runs reads on a standby that has replayed more than is safe,
and only holds their replies. They mark the deletion as committed in the rows' hint bits, which a standby does not log, and Patroni's stock pg_rewind leaves those pages.
publish (internal/agent/observe/agent.go) then admits the standby, since it streams the right history.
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

    job = db.connect(**LOGIN)
    job.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM loads; TRUNCATE work; INSERT INTO done VALUES (1)")
    db.setup(*["INSERT INTO other VALUES (1)"] * 40, "CHECKPOINT", **LOGIN)
    time.sleep(1.5)

    sender = cluster.once(f"SELECT pid FROM pg_stat_replication WHERE application_name = '{sync}'", primary)
    db.freeze([sender])
    commit = background(ask, job, "COMMIT")
    time.sleep(0.1)
    if not os.environ.get("CONTROL"):
        for reader in readers:
            reader.send(query(COUNT))
    time.sleep(0.4)
    for reader in readers:
        reader.socket.shutdown(socket.SHUT_RDWR)
    send_signal(signal.SIGKILL, [int((db.shared / primary / "postmaster.pid").read_text().split()[0]), sender])
    db.thaw([sender])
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
    assert left == 1000, f"the DELETE's commit got {outcome.code} and did not commit, but {left} of the 1000 acknowledged rows are left"


case(steps, before=need_patroni, replicas=0)
