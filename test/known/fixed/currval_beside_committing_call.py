"""currval and lastval give the session's value, also as arguments of a procedure that may commit, or in the same Query as its CALL.

Steps: insert a row with a serial key. Another session does so too. Pass currval or lastval to such a procedure.
Expected: the procedure gets the session's own key.
Before: 55000, "not yet defined in this session". With CONTROL=1 the other session does not insert, and it passes.
Cause: lendSequences (internal/proxy/relay/sequences.go) lends nothing if a statement outside a block may commit by itself.
"""

from lib import *


def steps(db):
    db.setup("CREATE TABLE orders (id serial)", "CREATE TABLE shipped (id bigint)", """
        CREATE PROCEDURE ship(id bigint, at_once boolean) LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO shipped VALUES (id); IF at_once THEN COMMIT; END IF; END $$""")
    session, other, wrong = db.connect(), db.connect(), {}
    for sql in ("CALL ship(currval('orders_id_seq'), true)", "CALL ship(lastval(), true)",
                "INSERT INTO shipped VALUES (currval('orders_id_seq')); CALL ship(NULL, false)"):
        key = value(session, "INSERT INTO orders DEFAULT VALUES RETURNING id")
        if not os.environ.get("CONTROL"):
            other.execute("INSERT INTO orders DEFAULT VALUES")
        answer = ask(session, sql)
        if ask(session, "SELECT max(id) FROM shipped") != key:
            wrong[sql] = answer
    assert not wrong, wrong


case(steps, direct=True)
