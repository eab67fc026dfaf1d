"""A PAUSE that succeeds for a name holds the clients that connect by that name.

Steps: the database shop has been replaced by shop_two, and is kept. The alias shop leads to shop_two. A client is connected
to shop. PAUSE shop, and let it write. With CONTROL=1 it is PAUSE shop_two.
Expected: the write waits for RESUME. Or the PAUSE is refused, as it is when no database has the alias's name.
Before the fix: PAUSE succeeds at once, and the write goes through. It has paused the old database, which nobody can reach.
Cause: the console's commands take a name as it is (checkDatabase in internal/proxy/admin/commands.go), and sessions have the real one.
"""

import os
import subprocess

from lib import HOLDFAST, PORT, ask, background, case, failed, need, within


def reopen(db, more="", programs=None):
    """Stops the cluster, and starts it again with more lines in its configuration. Says whether it came up."""
    db.stop()
    config, listing = db.root / "settings.toml", db.dir / "cluster.json"
    config.write_text(config.read_text() + more)
    with (db.root / "up.log").open("w") as log:
        db.up = subprocess.Popen([HOLDFAST, "up", "--dir", db.dir, "--pg-bin", programs or db.programs, "--port", str(PORT),
                                  "--config", config, *db.flags[:2]], stdout=log, stderr=log)
    return within(25, lambda: listing.exists() or db.up.poll() is not None) and db.up.poll() is None and within(20, db.healthy)


def steps(db):
    db.setup("CREATE DATABASE shop", "CREATE DATABASE shop_two")
    need(reopen(db, '[proxy]\naliases = { shop = "shop_two" }\n'), "no second start")
    db.setup("CREATE TABLE t (id int)", dbname="shop")
    console, session = db.connect(dbname="holdfast"), db.connect(dbname="shop")
    name = "shop_two" if os.environ.get("CONTROL") else "shop"
    paused = not failed(ask(console, f"PAUSE {name}"))
    write = background(ask, session, "INSERT INTO t VALUES (1)")
    assert not (paused and within(3, write.done)), f"PAUSE {name} succeeded, and a write then got {write.result()}"
    ask(console, f"RESUME {name}")
    assert within(15, write.done) and not failed(write.result()), "the write does not end after RESUME"


case(steps, replicas=0)
