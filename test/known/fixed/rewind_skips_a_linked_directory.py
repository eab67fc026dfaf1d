"""A rewind undoes a lost commit in a database whose directory is a link, or else refuses the node (P1, P7, N8).

Steps: to free a standby's disk, the operator stops it, moves base/OID of one database to another volume, and leaves a link, with which PostgreSQL runs.
Switch over to that node. It crashes with a DELETE that no standby has, and that a checkpoint has written out. It is rewound.
Count the rows through a proxy, switch over to it again, and count. With CONTROL=1 the directory stays where it is.
Expected: every count is 1,000 or an error. The node, or a switchover to it, may be refused.
Before the fix: the agent logs "rewound", and the node is a readable, promotable standby on which the lost DELETE still stands, or which has other wrong rows.
Cause: matchDir (internal/agent/postgres/mend.go) passes over every link but pg_wal and the tablespaces', also one for base or a directory
in it, and says nothing. So no page below it is fetched, by a rewind or by a copy.
"""

import os
import subprocess
import time

from lib import HOLDFAST, Hosts, ask, background, begin_write, case, failed, kill_family, need, shell, value, within

COUNT = "SELECT count(*) FROM loads"


def steps(db):
    def switch_to(node):
        return within(10, lambda: db.holdfast("switchover", "--to", node).returncode == 0)

    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    db.cleanup.callback(kill_family, subprocess.Popen([HOLDFAST, "proxy", "--config", db.proxies[0]["config"]], stderr=subprocess.DEVNULL))
    need(within(30, db.healthy) and not db.writes_within(15, "SELECT 1"), "the cluster did not start again")
    node = db.standbys()[0]
    folder = f"{db.nodes[node]['data_dir']}/base/{value(db.server(), 'SELECT oid FROM pg_database WHERE datname = current_database()')}"
    hosts.power_off(node)
    if not os.environ.get("CONTROL"):
        shell(f"mv {folder} {db.shared}/moved && ln -s {db.shared}/moved {folder}")
    within(10, lambda: not db.healthy())
    hosts.power_on(node)
    if not (within(15, db.healthy) and switch_to(node)):
        return need(not os.environ.get("CONTROL"), "the switchover failed")
    need(within(20, db.healthy), "the old primary did not follow")
    db.setup("CREATE TABLE loads AS SELECT generate_series(1, 1000) n", "VACUUM FREEZE loads", "CHECKPOINT")
    for standby in db.standbys():
        db.server(standby).execute("CHECKPOINT")

    writer, flusher, senders = db.server(), db.server(), db.stall_replication()
    background(ask, writer, "DELETE FROM loads WHERE n > 500")
    time.sleep(0.2)
    ask(flusher, "CHECKPOINT")
    db.fail_over(senders)
    within(15, db.healthy)
    db.setup("CREATE TABLE other (n int)", *["INSERT INTO other VALUES (1)"] * 100)

    readers, counts = [db.connect() for _ in range(8)], set()
    for _ in range(40):
        time.sleep(0.03)
        counts |= {answer.result() for answer in [background(ask, reader, COUNT) for reader in readers]}
    switch_to(node)
    session = db.connect()
    need(not failed(begin_write(session)), "no primary serves")
    last = ask(session, COUNT)
    wrong = sorted(count for count in counts if not failed(count) and count != 1000)
    assert not wrong and last == 1000, f"1000 rows were acknowledged; reads counted {wrong or [1000]}, and after a switchover the primary has {last}"


case(steps)
