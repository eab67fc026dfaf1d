"""CREATE TABLESPACE costs no healthy node its database, and the cluster can fail over afterwards (N7, P1, P7).

Steps: each node has empty folders of its own at the same paths. Create tablespaces in them, 0.4 s apart, until a standby's server stops, twelve at most.
With CONTROL=1 tables are created instead. With LOSE=1 the primary's host is then lost.
Expected: no standby's server is stopped or rebuilt. With LOSE=1, a standby takes over.
Before the fix: a standby, and often both at once, says "the database has got another disk under its server ... and will be copied afresh".
If the primary is lost before that copy ends, the two live standbys elect nobody.
Cause: probePlace (internal/agent/postgres/held.go) makes the new tablespace's stamp with the clock's time. The data directory's stamp can be
ahead of the clock, since each renewal adds a second at least, and one follows every restartpoint and change of pg_tblspc. With no note for the
new OID, swappedTablespace (tablespaces.go) compares the two by stampDue, and disowns the database.
"""

import os
import shutil
import subprocess
import time

import lib
from lib import HOLDFAST, Hosts, case, isolate, need, within

PLACES = "abcdefghijkl"


def steps(db):
    def disturbed():
        return [node for node, pid in servers.items() if not os.path.exists(f"/proc/{pid}")]

    db.stop()
    hosts, space = Hosts(db), db.shared / "space"
    for folder in space, *(db.shared / node / place for node in db.nodes for place in ["", *PLACES]):
        folder.mkdir(0o700)
        shutil.chown(folder, lib.OWNER)
    for node in db.nodes:
        with (db.root / f"{node}.log").open("a") as log:
            hosts.agents[node] = subprocess.Popen(["unshare", "--mount", "sh", "-c", f'mount --bind {db.shared / node} {space} && exec "$@"', "sh",
                                                   HOLDFAST, "agent", "--config", db.dir / "conf" / f"{node}.toml"], stdout=log, stderr=log)
    need(within(30, db.could_switch_over), "the cluster did not start again")
    time.sleep(4)
    primary, session, servers = db.primary(), db.server(), {node: db.postmaster(node) for node in db.standbys()}
    session.execute("CREATE TABLE loads AS SELECT generate_series(1, 100000) n")
    for count, place in enumerate(PLACES, 1):
        session.execute(f"CREATE TABLE {place} ()" if os.environ.get("CONTROL") else f"CREATE TABLESPACE {place} LOCATION '{space / place}'")
        if within(0.4, disturbed):
            break
    within(3, disturbed)
    if os.environ.get("LOSE"):
        hosts.power_off(primary)
        assert within(30, lambda: db.status().get("serving") and db.status()["primary"] != primary), \
            f"30 s after the primary's loss, two live standbys have not taken over: {db.roles()}"
        return
    time.sleep(1)
    said = [line.partition("msg=")[2] for node in servers for line in (db.root / f"{node}.log").read_text().splitlines() if "afresh" in line]
    assert not disturbed(), f"after CREATE TABLESPACE number {count}, the servers of {disturbed()} were stopped: {said[:1]}"


isolate("--mount")
case(steps)
