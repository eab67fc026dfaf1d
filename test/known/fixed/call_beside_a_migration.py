"""A lone CALL of a procedure that commits succeeds, though the catalog changes between its Parse and its Bind.

Steps: another session draws from a sequence on the backend. The CALL is parsed there, with no Sync. Its table is altered, or is being altered.
It is bound and executed.
Expected: both of its rows are stored.
Before: 2D000. The proxy cleared the backend's sequences just ahead of the Bind, and PostgreSQL 18 takes what follows that for a block.
"""

from lib import SYNC, Wire, ask, bind, case, execute, failed, message, need, parse, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE SEQUENCE s",
             "CREATE PROCEDURE two() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (2); END $$")
    stranger, migrator, wire = db.connect(), db.connect(proxy=1), Wire(db.connect())
    changes = ["BEGIN; ALTER TABLE t ADD COLUMN a int DEFAULT 1", "ALTER TABLE t ADD COLUMN b int DEFAULT nextval('s')"]
    for change in changes:
        need(not failed(ask(stranger, "SELECT nextval('s')")), "no value was drawn")
        wire.send(parse("CALL two()"), message(b"H"))
        need(wire.input.read(5) == message(b"1"), "the CALL was not parsed")
        need(not failed(ask(migrator, change)), "the table was not altered")
        wire.send(bind(), execute(), SYNC)
        if change.startswith("BEGIN"):
            wait_for(lambda: value(stranger, "SELECT count(*) FROM pg_locks WHERE NOT granted"), "the CALL does not wait for the table")
            need(not failed(ask(migrator, "COMMIT")), "the change was not committed")
        answer = wire.reply()
        assert answer == "CALL", f"beside {change}, it got {answer}"
    assert value(stranger, "SELECT count(*) FROM t") == 2 * len(changes), "a half was lost or doubled"


case(steps, direct=True)
