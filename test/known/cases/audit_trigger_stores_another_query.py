"""What is stored is what a direct connection stores, and the manual lists every difference (W1, W2).

Steps: an audit trigger stores current_query(), as the PostgreSQL wiki's does. One table's trigger is plain, and its INSERT uses lastval(). Another's is deferred.
Expected: the audit has the application's two statements.
Today: it has the proxy's rewriting of the first, and `SET CONSTRAINTS ALL IMMEDIATE` for the second. A Query that is sent in pieces gives only its piece.
Cause: the backend runs other text than the client sent (internal/relay/sequences.go, deferred.go, simple.go). The manual does not mention current_query().
"""

from lib import case


def steps(db):
    db.setup("CREATE TABLE orders (id serial)", "CREATE TABLE items (id int)", "CREATE TABLE audit (query text)",
             "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NULL; END'",
             "CREATE CONSTRAINT TRIGGER note AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()",
             "CREATE TRIGGER note AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION note()")
    sent = ["INSERT INTO orders DEFAULT VALUES", "INSERT INTO items VALUES (lastval())"]
    db.setup(*sent)
    stored = db.once("SELECT array(SELECT left(query, 70) FROM audit)")
    assert stored == sent, f"the audit has {stored}"


case(steps, direct=True)
