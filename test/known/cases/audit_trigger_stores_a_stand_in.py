"""What is stored is what a direct connection stores (W1).

Steps: an audit trigger stores current_query(). One INSERT asks for a currval whose backend another session has taken, and one has pg_backend_pid().
Expected: the audit has each text.
Today: the rows are right, but the audit has the proxy's stand-ins for those calls.
Cause: no SQL gives a backend a currval or a PID. See journal/bugs/audit-trigger-stores-another-query.md.
"""

from lib import begin_write, case

SENT = ["INSERT INTO child VALUES (currval('parent_id_seq'))", "INSERT INTO child VALUES (pg_backend_pid())"]


def steps(db):
    db.setup("CREATE TABLE parent (id serial)", "CREATE TABLE child (n bigint)", "CREATE TABLE audit (q text)",
             "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NEW; END'",
             "CREATE TRIGGER audit AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION audit()")
    session = db.connect()
    session.execute("INSERT INTO parent DEFAULT VALUES")
    for _ in range(3):
        begin_write(db.connect())
    for sql in SENT:
        session.execute(sql)
    stored = [row[0] for row in session.execute("TABLE audit")]
    assert sorted(stored) == sorted(SENT), f"the audit has {stored}"


case(steps, direct=True, replicas=0)
