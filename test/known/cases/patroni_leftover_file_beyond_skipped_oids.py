"""Under Patroni, no file of a lost transaction spoils a new table, however many OIDs went by with no WAL written (P1).

Steps: those of patroni_leftover_file_spoils_new_table, but the lost block first uses up 66,000 OIDs with next to no WAL,
as that many toasted values in a temporary table would.
Expected: three rows.
Today: none, once the former primary is the primary again.
Cause: a new primary's agent skips only 65,536 OIDs (journal/bugs/patroni-leftover-file.md).
"""

import signal
import time

from lib import HOLDFAST, SPARE_PORT, Patroni, ask, begin_write, case, failed, family, give_credential, need, need_patroni, send_signal, within

LOGIN = {"port": SPARE_PORT, "user": "postgres", "password": "secret", "dbname": "postgres"}
COUNT = "SELECT count(*) FROM loads"


def use_oids(session, up_to):
    last = int(ask(session, "SELECT lo_create(0)"))
    need(last < up_to, "that OID has gone by")
    session.execute(f"SELECT count(lo_create(0)) FROM generate_series({last} + 1, {up_to} - 1)")


def steps(db):
    cluster, config = Patroni(db, parameters={"wal_writer_delay": "10s"}), db.root / "proxy.toml"
    config.write_text((db.root / "db1.toml").read_text().replace("[proxy]\n", f"[proxy]\nhttp = ''\nlisten = '127.0.0.1:{SPARE_PORT}'\n"))
    give_credential(config)
    cluster.run("proxy", [HOLDFAST, "proxy", "--config", config])
    need(within(20, lambda: not failed(db.once("SELECT 1", **LOGIN))), "the proxy does not serve")
    time.sleep(2)  # for the agent's own objects
    db.setup("CREATE TABLE old (n int)", "CHECKPOINT", **LOGIN)
    (former,), client = cluster.having("primary"), db.connect(**LOGIN)
    use_oids(client, cluster.once("SELECT next_oid FROM pg_control_checkpoint()", former))
    time.sleep(1.5)  # Patroni has seen the standbys catch up
    postmaster = int((db.shared / former / "postmaster.pid").read_text().split()[0])
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(pg_nextoid('pg_am', 'oid', 'pg_am_oid_index')) FROM generate_series(1, 66000)")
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
