"""A statement that is prepared after a reload is planned under the new configuration (W1).

Steps: a session prepares and runs a statement that turns a constant float into text. extra_float_digits is lowered with ALTER SYSTEM, and a new session prepares the same.
Expected: it gets the shorter text, as directly.
Before: it gets the longer.
Cause: the two share a plan on the backend, in which the text is folded. A proxy does not learn of a reload, and the server keeps its plans through one.
"""

from lib import case, wait_for

SQL = b"SELECT (1 / 3::float8)::text, txid_current()"


def run(db):
    session = db.connect()
    session.pgconn.prepare(b"s", SQL)
    return session.pgconn.exec_prepared(b"s", []).get_value(0, 0).decode()


def steps(db):
    for _ in range(10):
        run(db)
    db.setup("ALTER SYSTEM SET extra_float_digits = -10", "SELECT pg_reload_conf()")
    wait_for(lambda: db.once("SELECT current_setting('extra_float_digits'), txid_current()") == "-10", "no reload")
    answer = run(db)
    assert answer == "0.33333", f"a new session got {answer}"


case(steps, direct=True, backends=4)
