"""Code and its session have the same prepared statements, as on a direct connection.

Steps: SET CONSTRAINTS fires a deferred trigger that runs PREPARE, and in a later block one that runs DEALLOCATE ALL.
Expected: EXECUTE finds the statement after the first, and not after the second.
Before the fix: the first got 26000.
Cause: statements were not read back behind SET CONSTRAINTS (readyForText in internal/proxy/relay/freetext.go).
"""

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE TABLE late (text text)",
             "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.text; RETURN NULL; END $$",
             "CREATE CONSTRAINT TRIGGER fire AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION fire()")
    session, answers = db.connect(), []
    for text in ("PREPARE p AS SELECT 7", "DEALLOCATE ALL"):
        for sql in ("BEGIN", f"INSERT INTO late VALUES ('{text}')", "SET CONSTRAINTS ALL IMMEDIATE", "COMMIT"):
            session.execute(sql)
        answers.append(ask(session, "EXECUTE p"))
    assert answers[0] == 7 and failed(answers[1]), f"EXECUTE got {answers}"
    assert ask(session, "SELECT 1") == 1, "the session has ended"


case(steps, direct=True, replicas=0)
