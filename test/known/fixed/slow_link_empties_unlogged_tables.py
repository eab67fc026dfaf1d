"""Planned work keeps unlogged tables, or says that it has not, also when the link to the standbys is slow (switchover.md, Unlogged tables).

Steps: an unlogged table has 120 MB. Each standby gets the log at 50 Mbit/s. Send SIGTERM to the primary's agent (HOW=switchover asks for one instead).
Expected: the rows are kept, and the agent exits with 0. A switchover keeps them, whether or not it is refused.
Before: the standbys deposed the primary for the rewrite's log, which emptied the table. The agent exited with 0, and the switchover said "nothing was changed".
"""

import os

from lib import Hosts, ask, case, isolate, shell, value, wait_for

ROWS = int(os.environ.get("ROWS", 120_000))


def steps(db):
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    wait_for(db.could_switch_over, "the standbys are not ready")
    before, server = db.status(), db.server()
    primary = before["primary"]
    server.execute(f"CREATE UNLOGGED TABLE cache AS SELECT repeat('x', 1000) FROM generate_series(1, {ROWS})")
    shell("tc qdisc add dev lo root handle 1: htb")
    for i, port in enumerate(value(server, "SELECT array_agg(client_port) FROM pg_stat_replication"), 1):
        shell(f"tc class add dev lo parent 1: classid 1:{i} htb rate {os.environ.get('RATE', 50)}mbit && tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{i}")
    if os.environ.get("HOW") == "switchover":
        result = db.holdfast("switchover")
        outcome = f"the switchover said {result.stdout}{result.stderr}"
    else:
        hosts.agents[primary].terminate()
        assert hosts.agents[primary].wait() == 0, (db.root / f"{primary}.log").read_text()[-500:]
        outcome = "the agent exited with 0"
        wait_for(lambda: (now := db.status()).get("serving") and now["epoch"] > before["epoch"], "no primary serves")
    wait_for(lambda: db.status().get("serving"), "no primary serves")
    rows = ask(db.server(), "SELECT count(*) FROM cache")
    assert rows == ROWS, f"the table has {rows} of {ROWS} rows, and {outcome}"


isolate("--net")
case(steps)
