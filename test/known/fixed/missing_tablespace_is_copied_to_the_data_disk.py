"""A node that boots without its tablespace's directory keeps its data, and waits for the operator (N5).

Steps: the agents run as PostgreSQL's user, as the packaged unit does. Each node has a tablespace in a directory below a volume's mount point.
A standby boots with that volume not mounted, so the directory is missing and the agent cannot make it. Watch its data directory for 15 s.
With CONTROL=1 the volume is mounted.
Expected: "Keeps the data, and tries again until you fix it", as docs/node-failures.md says. No table of that tablespace lands on the data volume.
Before the fix: the node gives up its sound database, deletes the tablespace's link, and copies the whole tablespace into pg_tblspc on the data volume, which
need not have room for it and by default holds etcd too. The server refuses that with a PANIC, the copy is deleted, and it all begins again,
each time reading the whole database from a peer. Where the agent may make the directory, it puts the tablespace under the bare mount point.
Cause: checkStamps (internal/agent/postgres/tablespaces.go) calls a link that leads nowhere damage. matchDir (mend.go) then calls MakeDir
(pgnode/files.go) for it, which removes whatever it cannot follow and makes a directory in its place.
"""

import os
import subprocess
import time
from pathlib import Path

import lib
from lib import HOLDFAST, Hosts, case, isolate, need, shell, within


def steps(db):
    def boot(node, mounted=True):
        first = f"mount --bind {db.shared / node} {space}" if mounted else "true"
        user = ["setpriv", "--reuid", lib.OWNER, "--regid", lib.OWNER, "--clear-groups"]
        with (db.root / f"{node}.log").open("a") as log:
            hosts.agents[node] = subprocess.Popen(["unshare", "--mount", "sh", "-c", f'{first} && exec "$@"', "sh", *user, HOLDFAST, "agent", "--config",
                                                   db.dir / "conf" / f"{node}.toml"], stdout=log, stderr=log, env={**os.environ, "TMPDIR": str(db.shared)})

    db.stop()
    hosts, space = Hosts(db), db.shared / "space"
    shell(f"mkdir -m 755 {space} && chown -R {lib.OWNER}: {db.dir}")
    for node in db.nodes:
        shell(f"mkdir -p {db.shared / node}/pg && chown -R {lib.OWNER}: {db.shared / node}")
        boot(node)
    need(within(30, db.healthy), "the cluster did not start again")
    node = db.standbys()[0]
    for sql in f"CREATE TABLESPACE second LOCATION '{space}/pg'", "CREATE TABLE loads TABLESPACE second AS SELECT generate_series(1, 100000) n", "CHECKPOINT":
        db.server().execute(sql)
    time.sleep(1)
    db.server(node).execute("CHECKPOINT")
    time.sleep(3)

    hosts.power_off(node)
    boot(node, mounted=bool(os.environ.get("CONTROL")))
    links = Path(db.nodes[node]["data_dir"], "pg_tblspc")
    copied = within(15, lambda: any(size > 1 << 20 for size in map(int, shell(f"find {links} -type f -printf '%s ' || true").split())))
    assert not copied, f"{node} is {db.roles().get(node)}, and has copied the tablespace's table to its data volume"


isolate("--mount")
case(steps)
