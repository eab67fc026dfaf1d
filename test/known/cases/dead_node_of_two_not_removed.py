"""A standby can be removed whether it is up or not.

Steps: remove one of three nodes, so that two are left which both embed etcd. Stop the standby, and remove it. With CONTROL=1 it is not stopped.
Expected: it leaves, and the primary serves alone.
Today: the command fails with "etcd: context deadline exceeded", and commits wait.
Cause: a removal is a change of the record, and etcd has no majority.
"""

import os

from lib import Hosts, case, need, within


def steps(db):
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    need(within(30, db.healthy), "the cluster did not open again")
    first, second = db.standbys()
    need(db.holdfast("member", "remove", first).returncode == 0, "the first standby was not removed")
    if not os.environ.get("CONTROL"):
        hosts.power_off(second)
    removal = db.holdfast("member", "remove", second)
    assert removal.returncode == 0, removal.stderr


case(steps)
