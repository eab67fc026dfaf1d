"""Under Patroni, a consumer that connects directly gets every commit after a failover, or an error, even if no standby's agent has seen its slot.

Steps: freeze the standbys' agents, and give Patroni a permanent slot. Stall replication, commit a large block, and note the position that a consumer
would then store. Kill the primary. Commit a row directly on the new one, and more log than was lost. Resume there at the stored position.
With CONTROL=1 the agents are frozen only once they have seen the slot.
Expected: the stream has the row, or the consumer is refused before it gets anything.
Today: the new primary passes over the row.
Cause: Patroni opens the new primary to consumers, and only its agent can bar them (docs/patroni.md, Logical slots).
"""

import os
import signal
import subprocess

from lib import Patroni, ask, case, need, need_patroni, send_signal, value, wait_for

BULK = "INSERT INTO t SELECT repeat('x', 500) FROM generate_series(1, {})"
SLOT = "SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'feed'"


def steps(db):
    cluster = Patroni(db, parameters={"wal_level": "logical"})
    old, = cluster.having("primary")
    session = cluster.connect(old)
    session.execute("CREATE TABLE t (v text)")
    agents = [agent.pid for name, agent in cluster.agents.items() if name != old]
    if not os.environ.get("CONTROL"):
        db.freeze(agents)
    need(cluster.rest(old, "config", {"slots": {"feed": {"database": "postgres", "plugin": "test_decoding"}}}, "PATCH"), "Patroni refused the slot")

    def seen_by_its_agent(name):
        return cluster.once("SELECT sourcefile LIKE '%auto.conf' FROM pg_settings WHERE name = 'output_plugin_libraries'", name) is True

    def copied():
        return [cluster.once(SLOT, name) for name in cluster.having("replica")] == [1, 1] and cluster.having("sync")

    wait_for(copied, "Patroni did not copy the slot")
    if os.environ.get("CONTROL"):
        wait_for(lambda: all(map(seen_by_its_agent, set(cluster.members) - {old})), "an agent has not seen the slot")
    patroni = cluster.hold(old)
    senders = value(session, "SELECT array_agg(pid) FROM pg_stat_replication")
    db.cleanup.callback(send_signal, signal.SIGCONT, senders)
    db.freeze(senders)
    session.execute(f"SET synchronous_commit = local; {BULK.format(2000)}")
    stored = value(session, "SELECT max(lsn) FROM pg_logical_slot_peek_changes('feed', null, null)")
    db.freeze(agents)
    send_signal(signal.SIGKILL, senders)
    db.pg("pg_ctl", "stop", "-D", old, "-m", "immediate", programs=db.programs, check=False)
    db.thaw(patroni)
    wait_for(lambda: set(cluster.having("primary")) - {old}, "Patroni promoted nobody")

    new, = cluster.having("primary")
    wait_for(lambda: cluster.once("SELECT pg_is_in_recovery()", new) is False, "the promotion did not end")
    session = cluster.connect(new)
    for sql in "INSERT INTO t VALUES ('row')", BULK.format(8000), "INSERT INTO t VALUES ('end')":
        session.execute(sql)
    host, port = cluster.address(new, 0).split(":")
    consumer = subprocess.run([db.programs / "pg_recvlogical", "-d", f"host={host} port={port} user=postgres password=secret dbname=postgres", "-S", "feed",
                               "--start", "-n", "-I", stored, "-E", ask(session, "SELECT pg_current_wal_lsn()"), "-f", "-"], capture_output=True, text=True)
    refused = "does not exist" in consumer.stderr or "may not be used as an output plugin" in consumer.stderr
    if consumer.stdout or not refused:
        need("'end'" in consumer.stdout, f"the consumer failed: {consumer.stderr}")
        assert "'row'" in consumer.stdout, "the stream lacks a row that the new primary has committed"


case(steps, before=need_patroni, programs="PG_BIN_OLD")
