"""Under Patroni, a former primary that rejoins keeps no file of a lost transaction under a number that the cluster uses again (P1, Y1).

Steps: use up OIDs until the server's next one needs a new log record, as every 8,192nd does. A block makes some large objects and creates an unlogged table.
The server crashes before it has written that log. Patroni fails over, and the former primary rejoins. The cluster commits an ordinary table of three rows that gets
the lost table's file number. Have Patroni restart the former primary, switch over to it, and count. With CONTROL=1 the first step is left out.
The long wal_writer_delay only makes the timing sure; DELAY=200ms is the default.
Expected: three rows.
Today: none. They are gone for everybody.
Cause: that of journal/bugs/leftover-file-spoils-new-table.md, whose fix is in Holdfast's own agent alone. The former primary's log has not diverged, so Patroni
does not rewind it. It keeps the lost table's init fork, by which its next start empties the new table. The agents judge a successor by its log alone (lossOn in internal/agent/observe/loss.go).
Patroni alone should do the same, but docs/patroni.md promises P1 without this exception.
"""

import os
import signal
import time

from lib import HOLDFAST, SPARE_PORT, Patroni, ask, begin_write, case, failed, family, give_credential, need, need_patroni, send_signal, within

LOGIN = {"port": SPARE_PORT, "user": "postgres", "password": "secret", "dbname": "postgres"}
COUNT = "SELECT count(*) FROM loads"


def use_oids(session, up_to):
    last = int(ask(session, "SELECT lo_create(0)"))
    session.execute(f"SELECT count(lo_create(0)) FROM generate_series({last} + 1, {up_to} - 1)")


def steps(db):
    cluster, config = Patroni(db, parameters={"wal_writer_delay": os.environ.get("DELAY", "10s")}), db.root / "proxy.toml"
    config.write_text((db.root / "db1.toml").read_text().replace("[proxy]\n", f"[proxy]\nhttp = ''\nlisten = '127.0.0.1:{SPARE_PORT}'\n"))
    give_credential(config)
    cluster.run("proxy", [HOLDFAST, "proxy", "--config", config])
    need(within(20, lambda: not failed(db.once("SELECT 1", **LOGIN))), "the proxy does not serve")
    time.sleep(2)  # for the agent's own objects
    db.setup("CREATE TABLE old (n int)", "CHECKPOINT", **LOGIN)
    (former,), client = cluster.having("primary"), db.connect(**LOGIN)
    if not os.environ.get("CONTROL"):
        use_oids(client, cluster.once("SELECT next_oid FROM pg_control_checkpoint()", former))
    time.sleep(1.5)  # Patroni has seen the standbys catch up
    postmaster = int((db.shared / former / "postmaster.pid").read_text().split()[0])
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT lo_create(0) FROM generate_series(1, 100)")
    client.execute("CREATE UNLOGGED TABLE lost (n int)")
    for number in signal.SIGSTOP, signal.SIGKILL:
        send_signal(number, family(postmaster))
    (number,) = [int(fork.name.partition("_")[0]) for fork in (db.shared / former / "base").glob("*/*_init")]

    def whole():
        primary = cluster.having("primary")
        return primary and primary != [former] and cluster.once("SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'", primary[0]) == 2

    need(within(40, whole) and within(15, lambda: not failed(db.once("SELECT pg_current_xact_id()", **LOGIN))), "no other node took over")
    ask(client, "ROLLBACK")
    use_oids(client, number)
    client.execute("CREATE TABLE loads (n int)")
    client.execute("INSERT INTO loads VALUES (1), (2), (3)")
    for name in cluster.having("primary") + [former]:  # as the next few minutes would
        cluster.once("CHECKPOINT", name)
        time.sleep(0.5)
    (primary,) = cluster.having("primary")
    need(cluster.rest(former, "restart", {"role": "replica"}) and within(20, whole), "the former primary did not restart")
    need(cluster.rest(primary, "config", {"synchronous_node_count": 2}, "PATCH"), "Patroni took no second synchronous standby")
    need(within(20, lambda: former in cluster.having("sync")), "the former primary did not become synchronous")
    time.sleep(1)
    need(cluster.rest(primary, "switchover", {"leader": primary, "candidate": former}), "the switchover failed")
    need(within(30, lambda: not failed(db.once("SELECT pg_current_xact_id()", **LOGIN))), "no primary serves")
    need(not failed(begin_write(client)), "no primary serves")
    left = ask(client, COUNT)
    assert left == 3, f"of 3 committed rows, the count after a switchover to the former primary is {left}"


case(steps, before=need_patroni, replicas=0)
