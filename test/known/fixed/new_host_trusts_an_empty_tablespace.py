"""A host that is replaced with its data disk, but without its tablespace's disk, is copied before it answers or is promoted (P1, P6, N8, O11).

Steps: each node has its data directory on one volume and a tablespace on another, with 1,000 rows. A standby's host is lost for good, with its
agent.dir and the tablespace's volume. As docs/members.md says, start an agent under its name on a new host, with the old data disk.
The tablespace's volume there is new and empty (with DISK=old, an older snapshot). Insert 1,000 more rows, and count through a proxy.
Switch over to that node, and count again. With CONTROL=1 agent.dir survives too.
Expected: every count is 2,000 or an error. The switchover may be refused.
Before the fix: the node is a readable, promotable standby at once. Its counts lack rows with no error, and as the primary it lacks them for everybody.
Cause: checkStamps (internal/agent/postgres/tablespaces.go) goes through the stamps that agent.dir has noted, so with no note it checks nothing.
It does not hold each link in pg_tblspc against the stamp in the data directory, which has the same time. Replay then makes the missing
directories and files, with zeros for the pages before those that it writes, and the agent stamps the result.
"""

import os
import shutil
import subprocess
import time

import lib
from lib import HOLDFAST, Hosts, ask, background, begin_write, case, failed, isolate, kill_family, need, shell, within

COUNT = "SELECT count(*) FROM loads"


def steps(db):
    def boot(node):
        mount = f'mount --bind {db.shared / node} {space} && exec "$@"'
        with (db.root / f"{node}.log").open("a") as log:
            hosts.agents[node] = subprocess.Popen(["unshare", "--mount", "sh", "-c", mount, "sh", HOLDFAST, "agent",
                                                   "--config", db.dir / "conf" / f"{node}.toml"], stdout=log, stderr=log)

    def load(first, last):
        db.setup(f"INSERT INTO loads SELECT generate_series({first}, {last})")

    def checkpoint():
        db.setup("VACUUM FREEZE loads")
        for node in [db.primary(), *db.standbys()]:
            db.server(node).execute("CHECKPOINT")
            time.sleep(0.5)

    db.stop()
    hosts, space = Hosts(db), db.shared / "space"
    for folder in space, *(db.shared / node for node in db.nodes):
        folder.mkdir(0o700)
        shutil.chown(folder, lib.OWNER)
    for node in db.nodes:
        boot(node)
    proxy = subprocess.Popen([HOLDFAST, "proxy", "--config", db.proxies[0]["config"]], stderr=subprocess.DEVNULL)
    db.cleanup.callback(kill_family, proxy)
    need(within(30, db.healthy) and not db.writes_within(15, "SELECT 1"), "the cluster did not start again")
    db.setup(f"CREATE TABLESPACE second LOCATION '{space}'", "CREATE TABLE loads (n int) TABLESPACE second")
    node = db.standbys()[0]
    load(1, 100)
    checkpoint()
    shell(f"cp -a {db.shared / node} {db.shared}/snapshot")
    load(101, 1000)
    checkpoint()

    hosts.power_off(node)
    shell(f"rm -r {db.shared / node}/*" + f" && cp -a {db.shared}/snapshot/. {db.shared / node}" * (os.environ.get("DISK") == "old"))
    if not os.environ.get("CONTROL"):
        shell(f"find {db.dir / node} -mindepth 1 -maxdepth 1 ! -name data -exec rm -r {{}} +")
    within(10, lambda: not db.healthy())
    boot(node)
    within(30, db.healthy)
    load(1001, 2000)

    readers, counts = [db.connect() for _ in range(8)], set()
    for _ in range(60):
        time.sleep(0.03)
        counts |= {answer.result() for answer in [background(ask, reader, COUNT) for reader in readers]}
    within(15, lambda: db.holdfast("switchover", "--to", node).returncode == 0)
    session = db.connect()
    need(not failed(begin_write(session)), "no primary serves")
    last = ask(session, COUNT)
    wrong = sorted(count for count in counts if not failed(count) and count != 2000)
    assert not wrong and last == 2000, f"2000 rows were acknowledged; reads counted {wrong or [2000]}, and after a switchover the primary has {last}"


isolate("--mount")
case(steps)
