"""A node finishes its copy while a database in use is cloned again and again with STRATEGY FILE_COPY.

Steps: keep cloning a database, changing it, and dropping the clone before last. Empty a standby.
With CONTROL=1 the original is not changed.
Expected: the standby is back within 20 s.
Today: its log always has a clone whose original changed afterwards, so its copy starts over each time.
"""

import os
import shutil

import lib
from lib import Hosts, case, need, within


def clone(admin, dsn, done):
    n = 2
    while not done:
        n += 1
        admin.execute(f"CREATE DATABASE clone{n} TEMPLATE live STRATEGY file_copy")
        if not os.environ.get("CONTROL"):
            with lib.dial(**{**lib.conninfo_to_dict(dsn), "dbname": "live"}) as live:
                live.execute(f"CREATE TABLE t{n} ()")
        admin.execute(f"DROP DATABASE IF EXISTS clone{n - 2}")


def steps(db):
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    need(within(30, db.healthy), "the cluster did not start again")
    admin, node, done = db.server(), db.standbys()[0], []
    admin.execute("CREATE DATABASE live")
    hosts.power_off(node)
    shutil.rmtree(db.nodes[node]["data_dir"])
    cloning = lib.background(clone, admin, db.nodes[db.primary()]["dsn"], done)
    need(within(10, lambda: not db.healthy()), "the node is not missed")
    hosts.power_on(node)
    back = within(20, db.healthy)
    done.append(True)
    cloning.result()
    assert back, f"after 20 s the node is {db.roles()[node]}"


case(steps)
