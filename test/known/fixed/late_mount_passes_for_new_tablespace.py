"""A tablespace whose volume is mounted late is never served or promoted in its old state (P1, P6, N3, N5, N8).

Steps: each node has a tablespace on a second volume, with 1,000 rows. A standby loses power, and 1,000 more rows are committed.
It boots, and its agent starts before that volume is mounted. The volume, which is intact, is mounted within 15 s, as by a slow
attach or an operator's `mount -a`. Count the rows through a proxy. Restart that host properly, switch over to it, and count again.
With CONTROL=1 the volume is mounted before the agent starts.
Expected: every count is 2,000 or an error. The switchover may be refused.
Before the fix: reads count 1,000, and so does everybody after the switchover. `status` and `check` say nothing, and the restart does not notice.
Cause: the agent takes the bare mount point for an empty disk, and rebuilds the tablespace into it, which moves the node's checkpoint on.
The mount then hides that copy. Within 2 s, stamp (internal/agent/postgres/tablespaces.go) renews the old volume's stamp without a look at
what it was, which destroys the only sign. Stamps are compared only at a start (checkStamps). The restamp script does the same.
"""

import os
import shutil
import subprocess
import time

import lib
from lib import HOLDFAST, Hosts, ask, background, begin_write, case, failed, isolate, kill_family, need, shell, within

COUNT = "SELECT count(*) FROM loads"


def steps(db):
    def mount(node):
        return f"mount --bind {db.shared / node} {space}"

    def boot(node, first):
        with (db.root / f"{node}.log").open("a") as log:
            hosts.agents[node] = subprocess.Popen(["unshare", "--mount", "sh", "-c", f'{first} && exec "$@"', "sh", HOLDFAST, "agent",
                                                   "--config", db.dir / "conf" / f"{node}.toml"], stdout=log, stderr=log)

    def checkpoint(*nodes):
        db.setup("VACUUM FREEZE loads")
        for node in [db.primary(), *nodes]:
            db.server(node).execute("CHECKPOINT")
            time.sleep(0.5)

    db.stop()
    hosts, space = Hosts(db), db.shared / "space"
    for folder in space, *(db.shared / node for node in db.nodes):
        folder.mkdir(0o700)
        shutil.chown(folder, lib.OWNER)
    for node in db.nodes:
        boot(node, mount(node))
    proxy = subprocess.Popen([HOLDFAST, "proxy", "--config", db.proxies[0]["config"]], stderr=subprocess.DEVNULL)
    db.cleanup.callback(kill_family, proxy)
    need(within(30, db.healthy) and not db.writes_within(15, "SELECT 1"), "the cluster did not start again")
    db.setup(f"CREATE TABLESPACE second LOCATION '{space}'", "CREATE TABLE loads (n int) TABLESPACE second",
             "INSERT INTO loads SELECT generate_series(1, 1000)")
    node, other = db.standbys()
    checkpoint(node, other)

    hosts.power_off(node)
    db.setup("INSERT INTO loads SELECT generate_series(1001, 2000)")
    checkpoint(other)
    within(10, lambda: not db.healthy())
    boot(node, mount(node) if os.environ.get("CONTROL") else "true")
    within(15, db.healthy)
    if not os.environ.get("CONTROL"):
        shell(f"nsenter --mount --target {hosts.agents[node].pid} {mount(node)}")
    time.sleep(4)
    within(15, db.healthy)

    readers, counts = [db.connect() for _ in range(8)], set()
    for _ in range(60):
        time.sleep(0.03)
        counts |= {answer.result() for answer in [background(ask, reader, COUNT) for reader in readers]}
    hosts.power_off(node)
    within(10, lambda: not db.healthy())
    boot(node, mount(node))
    within(20, db.healthy)
    within(10, lambda: db.holdfast("switchover", "--to", node).returncode == 0)
    session = db.connect()
    need(not failed(begin_write(session)), "no primary serves")
    last = ask(session, COUNT)
    wrong = sorted(count for count in counts if not failed(count) and count != 2000)
    assert not wrong and last == 2000, f"2000 rows were acknowledged; reads counted {wrong or [2000]}, and after a restart and a switchover the primary has {last}"


isolate("--mount")
case(steps)
