"""Code and its session have the same prepared statements, as on a direct connection.

Steps: a function or a trigger runs PREPARE from a cursor, in the block that made the trigger, or just before it fails.
Another is given the text of an EXECUTE as a parameter, on a backend that the session has not used.
Expected: each EXECUTE finds its statement.
Today: it gets 26000.
Cause: statements are read back only behind a statement that is known to run such code (readyForText in internal/proxy/relay/freetext.go),
and mirrorNamedIn does not look for EXECUTE.
"""

import psycopg
from lib import ask, begin_write, case

PREPARE = "'PREPARE p AS SELECT 7'"
FORMS = {
    "cursor": ["BEGIN", f"DECLARE c CURSOR FOR SELECT run({PREPARE})", "FETCH c", "COMMIT"],
    "new trigger": ["BEGIN", "CREATE TRIGGER fire AFTER INSERT ON plain FOR EACH ROW EXECUTE FUNCTION fire()",
                    f"INSERT INTO plain VALUES ({PREPARE})", "COMMIT"],
    "failure": ["BEGIN", "INSERT INTO texts VALUES ('PREPARE p AS SELECT 7; SELECT 1 / 0')", "SELECT run(text) FROM texts", "EXECUTE p", "ROLLBACK"],
}


def steps(db):
    db.setup("CREATE TABLE plain (text text); CREATE TABLE texts (text text)",
             "CREATE FUNCTION run(text text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE text; RETURN 7; END $$",
             "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.text; RETURN NULL; END $$")
    wrong = {}
    for form, statements in FORMS.items():
        session = db.connect()
        for sql in statements:
            ask(session, sql)
        if (got := ask(session, "EXECUTE p")) != 7:
            wrong[form] = got
    session = db.connect()
    session.execute("PREPARE p AS SELECT 7")
    for _ in range(3):  # they take the idle backends
        begin_write(db.connect())
    try:
        session.execute("SELECT run(%s)", ["EXECUTE p"])
    except psycopg.Error as error:
        wrong["parameter"] = error.sqlstate
    assert not wrong, f"these differ: {wrong}"


case(steps, direct=True, replicas=0)
