"""A crashed primary whose pg_wal came back old does not serve part of a lost transaction, though no other node can replace it.

Steps: in a cluster of one, copy pg_wal while the agent is frozen, so that no stamp tells its age. TRUNCATE a table, cut the power, and put the copy back.
Expected: the node does not serve, and says why.
Before: it served, and the table was empty, though the rest of that transaction was undone.
With CONTROL=1 the node returns with its own pg_wal, and must serve with the whole transaction.
"""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from lib import Hosts, case, need, send_signal, value, wait_for, within

STATE = "SELECT (SELECT count(*) FROM t) || ' and ' || (SELECT count(*) FROM moved)"


def steps(db):
    db.stop()
    hosts, (name,) = Hosts(db), db.nodes
    hosts.power_on(name)
    wait_for(lambda: db.status().get("serving"), "the cluster did not start again")
    session, log, snapshot = db.server(), Path(db.nodes[name]["data_dir"], "pg_wal"), db.root / "snapshot"
    for sql in "CREATE TABLE t AS SELECT generate_series(1, 1000) n", "CREATE TABLE moved (n int)", "CHECKPOINT":
        session.execute(sql)
    send_signal(signal.SIGSTOP, [hosts.agents[name].pid])
    subprocess.run(["cp", "-a", log, snapshot], check=True)
    session.execute("INSERT INTO moved TABLE t; TRUNCATE t")
    hosts.power_off(name)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(log)
        snapshot.rename(log)

    hosts.power_on(name)
    need(within(30, lambda: db.status().get("serving") or "pg_wal has lost" in str(db.status())), "the node neither serves nor says why")
    state = value(db.server(), STATE) if db.status().get("serving") else "refused"
    assert state in (["0 and 1000"] if os.environ.get("CONTROL") else ["1000 and 0", "refused"]), f"the two tables' rows: {state}"


case(steps, replicas=0, settings={"autovacuum": "off"})
