"""current_query() gives the client's whole text to a trigger that is temporary or not yet committed, or the statement is refused.

Steps: an audit trigger is put on a temporary table, or made in an open block. A later Query has an INSERT and transaction control.
Expected: the audit has that Query, as directly.
Today: it has only the INSERT.
Cause: no catalog has the trigger, so the Query is sent in pieces.
"""

from lib import ask, case, refused

TRIGGER = "CREATE TRIGGER note AFTER INSERT ON {} FOR EACH ROW EXECUTE FUNCTION note()"
FORMS = [(["CREATE TEMP TABLE mine (id int)", TRIGGER.format("mine")], "BEGIN; INSERT INTO mine VALUES (1); COMMIT"),
         (["BEGIN", TRIGGER.format("items")], "INSERT INTO items VALUES (1); COMMIT")]


def steps(db):
    db.setup("CREATE TABLE items (id int)", "CREATE TABLE audit (query text)",
             "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NULL; END'")
    wrong = []
    for ahead, sent in FORMS:
        session = db.connect()
        for sql in ahead:
            session.execute(sql)
        if not refused(ask(session, sent)) and (stored := db.once("DELETE FROM audit RETURNING query")) != sent:
            wrong.append(stored)
    assert not wrong, f"the audit has {wrong}"


case(steps, direct=True, replicas=0)
