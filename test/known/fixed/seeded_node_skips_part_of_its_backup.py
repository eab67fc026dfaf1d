"""A node whose data directory is restored from a base backup gets every commit before it answers or is promoted (P1, P6, N8).

Steps: take a plain pg_basebackup of the primary. While it runs, the application deletes half of its rows and adds to a log table, and a checkpoint comes,
as one does in any backup of over five minutes. Later there is a switchover. Then a standby loses its disk, and the operator restores the backup there.
Count the rows through a proxy, switch over to that node, and count again.
With CONTROL=1 no checkpoint comes during the backup.
Expected: every count is 80,000 or an error. docs/node-failures.md says that the pages that differ are copied.
Before the fix: the agent logs "rewound", and the node is a readable, promotable standby that lacks commits from the time of the backup. Deleted rows are back,
with no error, and for everybody once it is the primary.
Cause: a backup's control file is copied last, and says "in production". So survey (internal/agent/postgres/survey.go) takes it for a crashed primary's, and
rewinds from the checkpoint in that file. Nothing looks at backup_label, which names the earlier one that the files need, and label overwrites it.
"""

import os
import subprocess
import time

import lib
from lib import HOLDFAST, Hosts, ask, background, begin_write, case, failed, kill_family, need, pg_bin, shell, value, within

TABLES = [f"loads{n}" for n in range(16)]
COUNT = "SELECT " + " + ".join(f"(SELECT count(*) FROM {table})" for table in TABLES)


def steps(db):
    db.stop()
    hosts, backup = Hosts(db), db.shared / "backup"
    hosts.power_on(*db.nodes)
    db.cleanup.callback(kill_family, subprocess.Popen([HOLDFAST, "proxy", "--config", db.proxies[0]["config"]], stderr=subprocess.DEVNULL))
    need(within(30, db.healthy) and not db.writes_within(15, "SELECT 1"), "the cluster did not start again")
    for table in TABLES:
        db.setup(f"CREATE TABLE {table} AS SELECT n, repeat('x', 80) FROM generate_series(1, 10000) n", f"CREATE TABLE {table}_log (n int)")
    db.setup("VACUUM ANALYZE")
    files = [backup / value(db.connect(), f"SELECT pg_relation_filepath('{table}')") for table in TABLES]

    copying = subprocess.Popen([pg_bin() / "pg_basebackup", "-d", db.nodes[db.primary()]["dsn"], "-D", backup, "-c", "fast", "-r", "3M", "--no-sync"],
                               user=lib.OWNER, cwd=db.shared)
    db.cleanup.callback(copying.kill)
    need(within(30, lambda: sum(file.exists() for file in files) >= 4), "the backup did not get to the tables")
    for table in TABLES:
        db.setup(f"DELETE FROM {table} WHERE n % 2 = 0", f"INSERT INTO {table}_log VALUES (1)")
    db.setup("VACUUM ANALYZE")
    if not os.environ.get("CONTROL"):
        db.server().execute("CHECKPOINT")
    need(copying.poll() is None and copying.wait() == 0, "the backup ended too soon, or failed")

    need(within(20, lambda: db.holdfast("switchover").returncode == 0) and within(20, db.healthy), "the switchover failed")
    node = db.standbys()[0]
    hosts.power_off(node)
    shell(f"rm -r {db.nodes[node]['data_dir']} && mv {backup} {db.nodes[node]['data_dir']}")
    within(10, lambda: not db.healthy())
    hosts.power_on(node)
    within(30, db.healthy)

    readers, counts = [db.connect() for _ in range(8)], set()
    for _ in range(20):
        time.sleep(0.03)
        counts |= {answer.result() for answer in [background(ask, reader, COUNT) for reader in readers]}
    within(10, lambda: db.holdfast("switchover", "--to", node).returncode == 0)
    session = db.connect()
    need(not failed(begin_write(session)), "no primary serves")
    last = ask(session, COUNT)
    wrong = sorted(count for count in counts if not failed(count) and count != 80000)
    assert not wrong and last == 80000, f"80000 rows are left; reads counted {wrong or [80000]}, and after a switchover the primary has {last}"


case(steps)
