"""A replay stores what its first run stored, or ends with 40001 (P4).

Steps: a block inserts the value of a custom setting that comes from the server's configuration. Change that and reload. Fail over, and commit.
Expected: the old value, or 40001 and no row.
Before: the new value is stored.
"""

from lib import ask, case, failed, need, wait_for


def configure(db, rate):
    admin = db.server()
    for sql in "SET app.rate = ''", f"ALTER SYSTEM SET app.rate = '{rate}'", "SELECT pg_reload_conf()":  # older versions need the SET
        admin.execute(sql)

    def has_it(node):
        with db.server(node) as session:
            return ask(session, "SHOW app.rate") == rate

    wait_for(lambda: all(map(has_it, db.nodes)), "a node did not reload")


def steps(db):
    db.setup("CREATE TABLE t (rate text)")
    configure(db, "old")
    session = db.connect()
    for sql in "BEGIN", "INSERT INTO t VALUES (current_setting('app.rate'))":
        session.execute(sql)
    configure(db, "new")
    db.fail_over()
    answer, stored = ask(session, "COMMIT"), db.once("TABLE t")
    assert stored == (None if failed(answer) else "old"), f"the commit gave {answer!r}, and stored {stored!r}"


case(steps)
