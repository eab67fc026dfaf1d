"""Once an alias has been pointed at another database, no write by that name is acknowledged in the former one.

Steps: a session is open to the alias shop, which leads to blue. As for a cutover with PgBouncer: PAUSE, point the alias at green,
RELOAD and RESUME. The session writes during the pause and after it, and so does a new one. With CONTROL=1 it is opened after the RELOAD.
Expected: each write is in green, or gets an error. Or the RELOAD is refused, and all are in blue.
Before the fix: all three commands succeed. The old session goes on writing to blue, for as long as it lives, and new ones write to green.
Nothing tells the client or the operator, and the manual says only that a reload applies the key.
Cause: an alias is resolved once, at the login (internal/shared/login/accept.go), and a session does not remember it.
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
    for name in "blue", "green":
        db.setup(f"CREATE DATABASE {name}")
        db.setup("CREATE TABLE t (id int)", dbname=name)
    need(reopen(db, '[proxy]\naliases = { shop = "blue" }\n'), "no second start")
    write, config = "INSERT INTO t VALUES (1) RETURNING current_database()", db.dir / "conf" / f"{db.proxies[0]['name']}.toml"
    console, session = db.connect(dbname="holdfast"), db.connect(dbname="shop")
    need(ask(session, write) == "blue" and not failed(ask(console, "PAUSE")), "the alias or the pause does not work")
    config.write_text(config.read_text().replace("blue", "green"))
    wanted = "blue" if failed(ask(console, "RELOAD")) else "green"
    held = background(lambda: ask(db.connect(dbname="shop") if os.environ.get("CONTROL") else session, write))
    within(1, held.done)
    need(not failed(ask(console, "RESUME")), "RESUME failed")
    places = [held.result(20), db.once(write, dbname="shop")] + ([] if os.environ.get("CONTROL") else [ask(session, write)])
    assert places[1] == wanted and all(failed(place) or place == wanted for place in places), \
        f"after the cutover, the held write, a new session's and the old one's next went to {places}"


case(steps, replicas=0)
