"""Two healthy nodes of three serve, also if the third dies just as the primary steps down.

Steps: switch over to one standby. The other's host loses power at the moment when the primary's server ends.
With CONTROL=1 it does so after the switchover.
Expected: the cluster takes a write within 60 s.
Before: it waited for the third node, since the former primary voted as a restarted one.
"""

import os
import select
import signal

from lib import Hosts, background, case, need, send_signal, within, write


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    need(within(40, lambda: db.healthy() and db.status().get("serving")), "the cluster did not start again")
    (target, other), witness = db.standbys(), db.server()
    doomed = hosts.pids(other)
    if not os.environ.get("CONTROL"):
        db.freeze([db.postmaster(other)])  # its server goes on streaming and answering, but the vote cannot come first
    switchover = background(within, 20, lambda: db.holdfast("switchover", "--to", target).returncode == 0)
    need(select.select([witness.pgconn.socket], [], [], 30)[0], "the primary did not step down")
    if os.environ.get("CONTROL"):
        switchover.result()
    send_signal(signal.SIGSTOP, doomed)
    hosts.power_off(other)
    served = within(60, lambda: write(db, "INSERT INTO t VALUES (1)") == "INSERT 0 1")
    hosts.power_on(other)
    switchover.result()
    assert served, "two healthy nodes of three have served nothing for 60 s"


case(steps)
