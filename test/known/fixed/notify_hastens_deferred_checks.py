"""What a deferred trigger defers in turn waits until that trigger has ended, also in a transaction that notifies.

Steps: a deferred trigger inserts an invoice and then its lines. The invoice's own deferred trigger adds up the lines.
Another inserts a child and then its parent, under a deferred key. Each is set off in a block that also runs NOTIFY.
With CONTROL=1 there is no NOTIFY.
Expected: the total is 30, and both blocks commit.
Before: a total of 0 was committed with no error, and the second block got 23503.
Cause: endNotifications sent SET CONSTRAINTS ALL IMMEDIATE even where leavesDeferred holds (internal/proxy/relay).
"""

import os

from lib import ask, case


def deferred(table, body):
    return [f"CREATE FUNCTION on_{table}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {body}; RETURN NULL; END$$",
            f"CREATE CONSTRAINT TRIGGER late AFTER INSERT ON {table} INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION on_{table}()"]


def steps(db):
    db.setup("CREATE TABLE orders (k int)", "CREATE TABLE invoices (k int, total int)", "CREATE TABLE lines (k int, amount int)",
             *deferred("orders", "INSERT INTO invoices VALUES (NEW.k); INSERT INTO lines VALUES (NEW.k, 10), (NEW.k, 20)"),
             *deferred("invoices", "UPDATE invoices SET total = (SELECT coalesce(sum(amount), 0) FROM lines WHERE k = NEW.k) WHERE k = NEW.k"),
             "CREATE TABLE jobs (k int)", "CREATE TABLE parent (k int PRIMARY KEY)", "CREATE TABLE child (k int REFERENCES parent INITIALLY DEFERRED)",
             *deferred("jobs", "INSERT INTO child VALUES (NEW.k); INSERT INTO parent VALUES (NEW.k)"))
    session, got = db.connect(), []
    for table in "orders", "jobs":
        for sql in ["BEGIN", f"INSERT INTO {table} VALUES (1)"] + ([] if os.environ.get("CONTROL") else ["NOTIFY news"]):
            session.execute(sql)
        got.append(ask(session, "COMMIT"))
    got.append(ask(session, "SELECT total FROM invoices"))
    assert got == ["COMMIT", "COMMIT", 30], f"the commits and the total are {got}"


case(steps, direct=True)
