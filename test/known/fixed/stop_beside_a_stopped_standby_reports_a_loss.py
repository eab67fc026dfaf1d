"""A stop of the primary that keeps its unlogged rows ends soon, and does not say that it loses them.

Steps: a prepared transaction locks an unlogged table. One standby's agent is stopped, and then the primary's. Both start again.
Expected: exit 0 within 20 s, and the rows are there. CONTROL=1 leaves the standby running.
Before: the agent shut its server down, waited 30 s for a successor that could not be elected, and exited with 1, although the rows were kept.
"""

from lib import *


def steps(db):
    db.setup("CREATE UNLOGGED TABLE t AS SELECT 1 n")
    db.server().execute("BEGIN; INSERT INTO t VALUES (2); PREPARE TRANSACTION 'p'")
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    wait_for(db.could_switch_over, "the cluster did not open again")
    stopped = ([] if os.environ.get("CONTROL") else db.standbys()[:1]) + [db.primary()]
    for node in stopped:
        began = time.monotonic()
        hosts.agents[node].terminate()
        code, took = hosts.agents[node].wait(), time.monotonic() - began
    hosts.power_on(*stopped)
    wait_for(db.could_switch_over, "the cluster did not open again")
    rows = value(db.server(), "SELECT count(*) FROM t")
    assert rows == 1 and code == 0 and took < 20, f"the primary's agent exited with {code} after {took:.0f} s, and {rows} of 1 rows are kept"


case(steps, settings={"max_prepared_transactions": "2"})
