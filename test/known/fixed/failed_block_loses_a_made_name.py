"""A custom setting that a function has made stays empty, and is not unknown, when its failed block loses the backend (J1).

Steps: one Query begins a block, calls a function that makes app.a, and fails. The primary crashes. The session rolls back, and reads the setting.
Expected: the empty string, as directly.
Before: NULL, or 55000.
Cause: on a backend that had never had the name, it was read back only ahead of the commit, which the error skipped.
"""

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE FUNCTION remember() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.a', 'x', false); END $$",
             "CREATE FUNCTION recall() RETURNS text STABLE LANGUAGE sql AS $$ SELECT current_setting('app.a', true) $$", "CREATE TABLE t (n int)")
    session = db.connect()
    assert failed(ask(session, "BEGIN; SELECT remember(); INSERT INTO t VALUES (1); CLOSE p"))
    if not db.direct:
        db.crash(db.primary())
    ask(session, "ROLLBACK")
    got = ask(session, "SELECT recall()")
    assert got == "", f"it got {got}"


case(steps, direct=True)
