"""A write to a table whose audit trigger calls current_query() stores its value and its own text, or is refused before it runs.

Steps: in autocommit, insert a parent, and then an audited child with currval. That is done with and without another session taking the backend
in between. Also insert pg_backend_pid(), by itself and through EXECUTE.
Expected: the row and the audit are as directly. Only a statement that needs what its backend lacks may get 0A000, and it then stores nothing.
Before: the rows were right, but the audit had the proxy's stand-ins for those calls, or a piece of the Query.
Versions: 15 and 18
"""

from lib import ask, begin_write, case, failed, value

CURRVAL, PID = "INSERT INTO child VALUES (currval('parent_id_seq'))", "INSERT INTO child VALUES (pg_backend_pid())"
BY_ID = [
    CURRVAL,
    "INSERT INTO child VALUES (lastval())",
    "INSERT INTO child VALUES (currval(pg_get_serial_sequence('parent', 'id')))",
    "INSERT INTO child SELECT currval(name) FROM lower('PARENT_ID_SEQ') name",
    "INSERT INTO child VALUES (nextval('other') * currval('other') * 0), (currval('parent_id_seq'))",
    "SELECT audited(currval('parent_id_seq'))",
    "EXECUTE given(currval('parent_id_seq'))",
    f"BEGIN; {CURRVAL}; COMMIT",
    f"{CURRVAL}; INSERT INTO parent DEFAULT VALUES",
]
BY_PID = [PID, f"BEGIN; {PID}; COMMIT", "INSERT INTO child SELECT pid FROM pg_stat_activity WHERE pid = pg_backend_pid()", "BEGIN; EXECUTE own; COMMIT", "SELECT 1; EXECUTE own", "EXECUTE given(pg_backend_pid())"]


def steps(db):
    db.setup("CREATE TABLE parent (id serial)", "CREATE TABLE child (n bigint)", "CREATE TABLE audit (q text)", "CREATE SEQUENCE other",
             "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NEW; END'",
             "CREATE TRIGGER audit AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION audit()",
             "CREATE FUNCTION audited(n bigint) RETURNS void LANGUAGE sql AS 'INSERT INTO child VALUES (n)'")
    session, rival, server, wrong = db.connect(), db.connect(), db.server(), []

    def stores(sql, expected, may_refuse, prepared=False):
        if prepared:
            session.pgconn.prepare(b"", sql.encode())
            code = session.pgconn.exec_prepared(b"", []).error_field(ord("C"))
            code = code and code.decode()
        else:
            code = got.code if failed(got := ask(session, sql)) else None
        ask(session, "ROLLBACK" if code else "COMMIT")
        stored = value(server, "WITH gone AS (DELETE FROM child RETURNING n) SELECT max(n) FROM gone"), {row[0] for row in server.execute("DELETE FROM audit RETURNING q")}
        if (code, stored) not in [(None, (expected, {sql}))] + [("0A000", (None, set()))] * may_refuse:
            wrong.append((sql, prepared, code, stored))

    session.execute(f"PREPARE own AS {PID}")
    session.execute("PREPARE given AS INSERT INTO child VALUES ($1)")
    for sql, prepared in [(sql, False) for sql in BY_ID] + [(CURRVAL, True)]:
        session.execute("BEGIN")
        stores(sql, value(session, "INSERT INTO parent DEFAULT VALUES RETURNING id"), False, prepared)
        parent = value(session, "INSERT INTO parent DEFAULT VALUES RETURNING id")
        begin_write(rival)
        rival.execute("SELECT nextval('other')")
        stores(sql, parent, True, prepared)
        rival.execute("ROLLBACK")
    pid = value(session, "SELECT pg_backend_pid()")
    for sql in BY_PID:
        stores(sql, pid, True)
    stores(PID, pid, True, prepared=True)
    stores("EXECUTE own", pid, False)
    session.execute("CREATE FUNCTION own_pid() RETURNS int LANGUAGE sql RETURN pg_backend_pid()")
    session.execute("PREPARE stored AS INSERT INTO child VALUES (own_pid())")
    stores("BEGIN; EXECUTE stored; COMMIT", pid, True)
    assert not wrong, wrong


case(steps, direct=True, replicas=0)
