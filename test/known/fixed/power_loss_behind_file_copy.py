"""A cluster opens by itself after a power loss just behind CREATE DATABASE ... STRATEGY FILE_COPY.

Steps: before the standbys' agents can ask for a restartpoint, copy a database, change it, and copy it again. All nodes lose power, and return.
With WHO=standbys the primary stays up.
Expected: a write succeeds within 20 s.
Before: neither standby could replay that log again, and a node that did not start had no vote.
"""

import os
import signal

from lib import Hosts, ask, case, send_signal, wait_for, within, write


def steps(db):
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    wait_for(db.could_switch_over, "the cluster did not start again")
    primary, standbys = db.server(), {node: db.server(node) for node in db.standbys()}
    primary.execute("CREATE DATABASE live")
    primary.execute("CHECKPOINT")
    for node in standbys:
        wait_for(lambda: ask(standbys[node], "SELECT count(*) FROM pg_database WHERE datname = 'live'") == 1, "a standby lags")
        standbys[node].execute("CHECKPOINT")
    send_signal(signal.SIGSTOP, [hosts.agents[node].pid for node in standbys])
    primary.execute("CREATE DATABASE copy TEMPLATE live STRATEGY file_copy")
    with db.server(dbname="live") as live:
        live.execute("CREATE TABLE t AS SELECT 1")
    primary.execute("CREATE DATABASE second TEMPLATE live STRATEGY file_copy")  # which writes the template's pages out
    for node in standbys:
        wait_for(lambda: ask(standbys[node], "SELECT count(*) FROM pg_database WHERE datname = 'second'") == 1, "a standby lags")
    lost = standbys if os.environ.get("WHO") == "standbys" else db.nodes
    hosts.power_off(*lost)
    hosts.power_on(*lost)
    # Each look starts a program, which takes CPU from the two copies.
    healed = within(20, lambda: db.healthy() and write(db, "CREATE TABLE IF NOT EXISTS t ()") == "CREATE TABLE", pause=1)
    assert healed, f"no write after 20 s: {db.roles()}"


case(steps)
