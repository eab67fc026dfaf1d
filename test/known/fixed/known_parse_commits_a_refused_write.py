"""A prepared statement whose names have come to mean a table with other columns gets 0A000 and does nothing, and its session lives.

Versions: 15 and 18
Steps: two sessions Parse and Describe the same statement. The second changes its search path,
hides the table by a temporary one, or loses the right to the table's schema on a direct connection. Then it runs the statement.
Expected: 0A000, no row, and the session still has its lock or its temporary table.
"""

from lib import *

WRITE, READ = "INSERT INTO t (v) VALUES (1) RETURNING *", "SELECT * FROM t"
LOCKED = "SELECT pg_advisory_lock(1); SET search_path = b", "SELECT pg_advisory_unlock(1)", "t"
HIDDEN = "CREATE TEMP TABLE t (z text, v int)", "SELECT count(z) + count(v) FROM t", "0"
CHANGES = [LOCKED, HIDDEN, ("SET search_path = b", "SELECT 1", "1"), ("BEGIN; SET LOCAL search_path = b", "ROLLBACK", "ROLLBACK")]


def prepared(db, sql, **login):
    sessions = [Wire(db.connect(options="-c search_path=a,b", **login)) for _ in range(2)]
    for session in sessions:
        session.ask(parse(sql, "s"), message(b"D", b"Ss\0"), SYNC)
    return sessions[1]


def wants_refusal(db, session, what):
    answer = session.ask(bind("s"), execute(), SYNC)
    rows = db.once("SELECT (SELECT count(*) FROM a.t) + (SELECT count(*) FROM b.t)")
    assert (answer[:5], rows) == ("0A000", 0), f"{what}: it got {answer!r}, and {rows} rows are stored"


def steps(db):
    login = db.role("clerk")
    db.setup("CREATE SCHEMA a CREATE TABLE t (v int); CREATE SCHEMA b CREATE TABLE t (v int, z text)",
             "GRANT USAGE ON SCHEMA a, b TO clerk; GRANT ALL ON a.t, b.t TO clerk")
    time.sleep(1.5)  # a Parse that closely follows DDL goes to a server, which passes too
    for sql in WRITE, READ:
        for change, check, expected in CHANGES:
            session = prepared(db, sql)
            session.ask(query(change))
            wants_refusal(db, session, f"{sql} after {change}")
            assert (answer := session.ask(query(check))) == expected, f"{sql} after {change}: {check} gave {answer!r}"
    session = prepared(db, WRITE, **login)
    db.server().execute("REVOKE USAGE ON SCHEMA a FROM clerk")
    wants_refusal(db, session, "after REVOKE")


case(steps, direct=True)
