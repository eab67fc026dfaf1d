"""A replay stores the statistics that the first run read (P1, P4).

Steps: a block stores pgstattuple's count of a table's rows. Another client adds a row, the primary dies, and the block commits.
With CONTROL=1 there is no failover.
Expected: the first count is stored, or the COMMIT fails and nothing is.
Before: the COMMIT succeeds with the later count.
Cause: internal/shared/effects takes a monitoring extension's functions for harmless, and does not ask what they read.
"""

import os

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE EXTENSION pgstattuple", "CREATE TABLE watched AS SELECT 1 id", "CREATE TABLE counts (n int8)")
    block = db.connect()
    block.execute("BEGIN")
    block.execute("INSERT INTO counts SELECT tuple_count FROM pgstattuple('watched')")
    db.setup("INSERT INTO watched VALUES (2)")
    if not os.environ.get("CONTROL"):
        db.fail_over()
    answer = ask(block, "COMMIT")
    stored = db.once("SELECT n FROM counts")
    assert stored == (None if failed(answer) else 1), f"after {answer}, the count is {stored}"


case(steps)
