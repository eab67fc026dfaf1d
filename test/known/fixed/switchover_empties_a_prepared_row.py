"""A switchover without --empty-unlogged must not discard a prepared transaction's row in an unlogged table.

Steps: a transaction inserts into an empty unlogged table, and is prepared. `holdfast switchover`, and COMMIT PREPARED.
CONTROL=1 commits it before the switchover.
Then the same with a table that the prepared transaction has made.
Expected: the row is there.
Before: it went ahead. COMMIT PREPARED succeeded, and the table was empty.
Cause: the check saw only committed rows, and the drain does not wait for prepared transactions.
"""

import os

from lib import case, wait_for


def steps(db):
    db.setup("CREATE UNLOGGED TABLE u (i int)", "BEGIN", "INSERT INTO u VALUES (1)", "PREPARE TRANSACTION 'g'")
    early = os.environ.get("CONTROL")
    if early:
        db.setup("COMMIT PREPARED 'g'")
    wait_for(db.could_switch_over, "no standby could take over")
    result = db.holdfast("switchover")
    assert result.returncode == 0, result.stderr
    if not early:
        db.setup("COMMIT PREPARED 'g'")
    rows = db.once("SELECT count(*) FROM u")
    assert rows == 1, f"COMMIT PREPARED succeeded, and the table has {rows} rows"

    db.setup("DROP TABLE u", "BEGIN", "CREATE UNLOGGED TABLE u AS SELECT 1", "PREPARE TRANSACTION 'g'")
    wait_for(db.could_switch_over, "no standby could take over")
    assert (result := db.holdfast("switchover")).returncode == 0, result.stderr
    db.setup("COMMIT PREPARED 'g'")
    assert db.once("SELECT count(*) FROM u") == 1, "a switchover has emptied a table that a prepared transaction had made"


case(steps, settings={"max_prepared_transactions": "5"})
