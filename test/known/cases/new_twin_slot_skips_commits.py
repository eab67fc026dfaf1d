"""A consumer that moves to a standby's slot of the same name gets every commit after a failover, or an error.

Steps: each standby has a logical slot. Make one of that name on the primary, while no standby's agent can log in to see it. Stall replication,
commit a large block, and note the position that a consumer would then store. Fail over. Commit a row, and more log than was lost.
Resume at the stored position on the node that is still a standby. With CONTROL=1 the agents have 5 s to see the slot.
Expected: the stream has the row, or the slot does not exist.
Today: the standby passes over the row.
Cause: a standby's agent asks for the primary's slots only every 2 s (internal/agent/postgres/twinslots.go).
"""

import os
import subprocess
import time

from lib import background, case, need, need_version, value, wait_for

BULK = "INSERT INTO t SELECT repeat('x', 500) FROM generate_series(1, {})"
SLOT = "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')"


def steps(db):
    db.setup("CREATE TABLE t (v text)")
    wait_for(db.could_switch_over, "the standbys are not ready")
    old, standbys, session = db.primary(), db.standbys(), db.server()
    for node in standbys:
        made = background(db.server(node).execute, SLOT)
        wait_for(lambda: session.execute("SELECT pg_log_standby_snapshot()") and made.done(), "a standby made no slot")
        made.result()
    senders = db.processes(old, "backend_type = 'walsender'")
    db.stalled = db.status()
    if os.environ.get("CONTROL"):
        session.execute(SLOT)
        time.sleep(5)
    else:
        db.freeze([db.postmaster(old)])
        session.execute(SLOT)
    db.freeze(senders)
    session.execute(f"SET synchronous_commit = local; {BULK.format(2000)}")
    stored = value(session, "SELECT max(lsn) FROM pg_logical_slot_peek_changes('feed', null, null)")
    db.fail_over(senders)

    db.setup("INSERT INTO t VALUES ('row')", BULK.format(8000), "INSERT INTO t VALUES ('end')")
    follower, = set(standbys) - {db.primary()}
    end = value(db.server(), "SELECT pg_current_wal_lsn()")
    wait_for(lambda: value(db.server(follower), f"SELECT pg_last_wal_replay_lsn() >= '{end}'"), "the standby does not follow")
    consumer = subprocess.run([db.programs / "pg_recvlogical", "-d", db.nodes[follower]["dsn"], "-S", "feed", "--start", "-n",
                               "-I", stored, "-E", end, "-f", "-"], capture_output=True, text=True, timeout=30)
    if consumer.stdout or "does not exist" not in consumer.stderr:
        need("'end'" in consumer.stdout, f"the consumer failed: {consumer.stderr}")
        assert "'row'" in consumer.stdout, "the stream lacks a row that the new primary has committed"


case(steps, before=lambda: need_version(16), settings={"wal_level": "logical"})
