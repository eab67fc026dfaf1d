"""What is stored is what a direct connection stores (W1).

Steps: an audit trigger stores current_query(), as the PostgreSQL wiki's does. One Query has BEGIN, an INSERT and COMMIT.
Expected: the audit has that Query.
Before: it had only the INSERT, since the Query was sent in pieces.
Versions: 15 and 18
"""

from lib import case


def steps(db):
    db.setup("CREATE TABLE items (id int)", "CREATE TABLE audit (query text)",
             "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NULL; END'",
             "CREATE TRIGGER note AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION note()")
    sent = "BEGIN; INSERT INTO items VALUES (1); COMMIT"
    db.setup(sent)
    stored = db.once("SELECT query FROM audit")
    assert stored == sent, f"the audit has {stored}"


case(steps, direct=True)
