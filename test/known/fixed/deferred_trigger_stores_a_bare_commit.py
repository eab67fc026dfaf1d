"""current_query() gives the client's whole text to a deferred trigger, or the commit is refused.

Steps: a block writes to a table with a deferred audit trigger. Its commit has AND CHAIN, or ends a Query of several statements.
Expected: the audit has that text, as directly. If the commit is refused, there is no row.
Before: it had COMMIT, since the proxy ended the transaction by one of its own.
Versions: 15 and 18
"""

from lib import ask, case, refused


def steps(db):
    db.setup("CREATE TABLE items (id int)", "CREATE TABLE audit (query text)",
             "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NULL; END'",
             "CREATE CONSTRAINT TRIGGER note AFTER INSERT ON items INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()")
    wrong = {}
    for sent in "commit work", "COMMIT AND CHAIN", "SELECT 1; COMMIT", "COMMIT; SELECT 1":
        session = db.connect()
        session.execute("BEGIN")
        session.execute("INSERT INTO items VALUES (1)")
        want = None if refused(ask(session, sent)) and sent != "commit work" else sent
        session.execute("ROLLBACK")
        if (stored := db.once("DELETE FROM audit RETURNING query")) != want:
            wrong[sent] = stored
    assert not wrong, f"the audit has {wrong}"


case(steps, direct=True, replicas=0)
