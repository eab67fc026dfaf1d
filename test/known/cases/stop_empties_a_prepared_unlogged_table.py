"""An orderly stop keeps every unlogged table, as a plain server's does (operations.md, Unlogged tables).

Steps: a prepared transaction has written to such a table. Stop the one agent, and start it.
Expected: the table has its row.
Today: it is empty. The stop names it and exits with 1.
Cause: SET LOGGED cannot get its lock, and every start is a standby's.
"""

from lib import Hosts, case, value, wait_for


def steps(db):
    db.setup("CREATE UNLOGGED TABLE cache AS SELECT 1 AS n")
    db.server().execute("BEGIN; INSERT INTO cache VALUES (2); PREPARE TRANSACTION 'holds'")
    db.stop()
    Hosts(db).power_on("db1")
    wait_for(lambda: db.status().get("serving"), "no primary serves")
    assert value(db.server(), "SELECT count(*) FROM cache") == 1, "the table is empty"


case(steps, replicas=0, settings={"max_prepared_transactions": "1"})
