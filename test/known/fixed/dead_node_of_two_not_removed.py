"""A standby can be removed whether it is up or not.

Steps: remove one of three nodes, so that two are left which both embed etcd. Stop the standby, and remove it. With CONTROL=1 it is not stopped.
Expected: it leaves, and the primary serves alone.
Before: the command failed with "etcd: context deadline exceeded", and commits waited.
Cause: a removal is a change of the record, and etcd had no majority.
"""

import os

from lib import Hosts, case, need, wait_for, within, write


def steps(db):
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    need(within(30, db.healthy), "the cluster did not open again")
    first, second = db.standbys()
    need(db.holdfast("member", "remove", first).returncode == 0, "the first standby was not removed")
    wait_for(lambda: "no longer know this one" in (db.root / f"{first}.log").read_text(), "it has not left etcd")
    need(db.holdfast("member", "add", second).returncode == 0, "etcd does not work with two members")
    if not os.environ.get("CONTROL"):
        hosts.power_off(second)
    removal = db.holdfast("member", "remove", second)
    assert removal.returncode == 0, removal.stderr
    assert within(30, lambda: write(db, "CREATE TABLE IF NOT EXISTS t ()") == "CREATE TABLE"), "the primary does not serve alone"


case(steps)
