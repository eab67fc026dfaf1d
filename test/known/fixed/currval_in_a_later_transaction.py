"""currval gives the session's value in a later transaction: among many tenants, after a draw by a bound name, and in a column's default.

Steps: draw a value in autocommit, let another client draw and take the backend, and ask for currval, or insert a row whose default does.
Expected: the session's value, as directly.
Before the fix: a default got 55000.
Cause: only calls in the client's text were given the value. Such a default is now written out (withCurrvals, in internal/proxy/relay/values.go).
Versions: 15 and 18
"""

import psycopg
from lib import ask, begin_write, case

HEAD = "INSERT INTO heads DEFAULT VALUES RETURNING id"
FORMS = [("INSERT INTO orders DEFAULT VALUES RETURNING id", None, "SELECT currval('orders_id_seq')", None),
         ("SELECT nextval(%s)", ["tickets"], "SELECT currval('tickets')", None),
         ("INSERT INTO orders DEFAULT VALUES RETURNING id", None, "INSERT INTO items DEFAULT VALUES RETURNING parent", None),
         *[(HEAD, None, question, values) for question, values in [
             ("INSERT INTO lines DEFAULT VALUES RETURNING head", None),
             ("INSERT INTO lines (note) VALUES (%s), ('b') RETURNING head", ["a"]),
             ("INSERT INTO lines VALUES (DEFAULT, 'a') RETURNING head", None),
             ("INSERT INTO lines (head, note) VALUES (DEFAULT, %s), (0, 'b') RETURNING head", ["a"]),
             ("INSERT INTO lines (note) SELECT relname FROM pg_class LIMIT 2 RETURNING head", None),
             ("WITH made AS (INSERT INTO lines (note) VALUES ('a') ON CONFLICT DO NOTHING RETURNING *) SELECT head FROM made", None),
             ("INSERT INTO lines (note) VALUES ('a') RETURNING head; INSERT INTO lines DEFAULT VALUES", None)]]]


def steps(db):
    db.setup(";".join(f"CREATE SCHEMA t{i}; CREATE TABLE t{i}.orders (id serial); CREATE TABLE t{i}.items (parent int DEFAULT currval('t{i}.orders_id_seq'))" for i in range(65)),
             "CREATE SEQUENCE tickets", "CREATE TABLE heads (id serial)", "CREATE TABLE lines (id serial, note text, head int DEFAULT currval('heads_id_seq'))")
    session, wrong = db.connect(), {}
    session.execute("SET search_path = t7, public")
    for in_block in False, True:
        for draw, names, question, values in FORMS:
            drawn, rival = session.execute(draw, names).fetchone()[0], db.connect()
            rival.execute(HEAD)
            begin_write(rival)
            if in_block:
                session.execute("BEGIN")
            try:
                got = session.execute(question, values, prepare=bool(values)).fetchone()[0]
            except psycopg.Error as error:
                got = error.sqlstate
            if got != drawn:
                wrong[question] = got
            ask(session, "COMMIT")
            rival.close()
    assert not wrong, f"in place of the session's value, {wrong}"
    answer = db.once("INSERT INTO lines DEFAULT VALUES")
    assert getattr(answer, "code", None) == "55000", f"a session that has drawn nothing got {answer}"


case(steps, direct=True)
