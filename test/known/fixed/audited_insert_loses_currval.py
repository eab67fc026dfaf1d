"""Writes to a table whose audit trigger calls current_query() work as any others do.

Steps: in autocommit, insert a parent, let another take its backend, and insert an audited child with currval. Also insert pg_backend_pid(), and send BEGIN; EXECUTE; COMMIT.
Expected: each stores its value, as directly.
Before: 55000 "currval is not yet defined in this session", only under load; and 0A000.
Versions: 15 and 18
"""

from lib import ask, begin_write, case, failed, value

CURRVAL, PID = "INSERT INTO child VALUES (currval('parent_id_seq'))", "INSERT INTO child VALUES (pg_backend_pid())"
BY_ID = [
    CURRVAL,
    "INSERT INTO child VALUES (lastval())",
    "INSERT INTO child VALUES (currval(pg_get_serial_sequence('parent', 'id')))",
    "INSERT INTO child SELECT currval(name) FROM lower('PARENT_ID_SEQ') name",
    "INSERT INTO child VALUES (nextval('other') * currval('other') * 0), (nextval('other') * currval('other') * 0 + 0), (currval('parent_id_seq'))",
    "SELECT audited(currval('parent_id_seq'))",
    f"BEGIN; {CURRVAL}; COMMIT",
    f"{CURRVAL}; INSERT INTO parent DEFAULT VALUES",
]
BY_PID = [PID, f"BEGIN; {PID}; COMMIT", "INSERT INTO child SELECT pid FROM pg_stat_activity WHERE pid = pg_backend_pid()", "BEGIN; EXECUTE p; COMMIT", "SELECT 1; EXECUTE p"]


def steps(db):
    db.setup("CREATE TABLE parent (id serial)", "CREATE TABLE child (n bigint)", "CREATE TABLE audit (q text)", "CREATE SEQUENCE other",
             "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NEW; END'",
             "CREATE TRIGGER audit AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION audit()",
             "CREATE FUNCTION audited(n bigint) RETURNS void LANGUAGE sql AS 'INSERT INTO child VALUES (n)'")
    session, rival, wrong = db.connect(), db.connect(), []

    def stores(sql, expected, *params):
        got = session.execute(sql, params) if params else ask(session, sql)
        stored = value(session, "WITH gone AS (DELETE FROM child RETURNING n) SELECT max(n) FROM gone")
        if failed(got) or stored != expected:
            wrong.append((sql, got, stored))
            session.execute("ROLLBACK")

    for sql, *params in [[sql] for sql in BY_ID] + [["INSERT INTO child VALUES (currval('parent_id_seq') + %s)", 0]]:
        parent = value(session, "INSERT INTO parent DEFAULT VALUES RETURNING id")
        begin_write(rival)
        rival.execute("SELECT nextval('other')")
        stores(sql, parent, *params)
        rival.execute("ROLLBACK")
    session.execute(f"PREPARE p AS {PID}")
    for sql in BY_PID:
        stores(sql, value(session, "SELECT pg_backend_pid()"))
    assert not wrong, wrong


case(steps, direct=True, replicas=0)
