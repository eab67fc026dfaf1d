"""What a deferred trigger's free text does to the session's prepared statements holds, as on a direct connection.

Steps: the trigger runs PREPARE or DEALLOCATE ALL at the commit of a block, and of a statement with a parameter.
Expected: each commit succeeds, and EXECUTE then finds the statement, or does not.
Before: a prepared one is lost. DEALLOCATE ALL ends the session, or its commit gets 08007.
"""

from lib import ask, case, failed


def in_a_block(session, text):
    for sql in "BEGIN", f"INSERT INTO late VALUES ('{text}')", "COMMIT":
        session.execute(sql)


def by_a_parameter(session, text):
    session.execute("INSERT INTO late VALUES (%s)", [text])


def steps(db):
    db.setup("CREATE TABLE late (text text)",
             "CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.text; RETURN NULL; END $$",
             "CREATE CONSTRAINT TRIGGER run AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run()")
    for commit in in_a_block, by_a_parameter:
        session = db.connect()
        commit(session, "SELECT 1")
        commit(session, "PREPARE p AS SELECT 7")
        assert (got := db.everywhere(session, "EXECUTE p")) == {7}, f"{commit.__name__}: EXECUTE gets {got}"
        commit(session, "DEALLOCATE ALL")
        assert failed(got := ask(session, "EXECUTE p")) and got.code == "26000", f"{commit.__name__}: after DEALLOCATE ALL it gets {got}"
        commit(session, "SELECT 1")


case(steps, direct=True, replicas=0)
