"""A write that makes way at a lock and runs again finds lastval() as it was before the write (J1, H1, L9).

Steps: on a budget of 8, a client inserts an order, and then its line with lastval() as the order's id. The line's trigger adds
a row to an audit table with a serial key, and takes the item from the stock. Another transaction has that row meanwhile.
Other clients open transactions until the backends run out, and commit, the latest first. The row is freed. With CONTROL=1 there are no such clients.
Expected: the line has its order's id, as directly. An error that stores nothing would do too.
Before: the line is committed with the id of an audit row that was rolled back, and so belongs to another customer's order. No error.
"""

import os

from lib import ask, background, case, failed, need, value, within

SCHEMA = [
    "CREATE TABLE orders (id serial PRIMARY KEY, customer text)",
    "INSERT INTO orders (customer) SELECT 'somebody else' FROM generate_series(1, 1000)",
    "CREATE TABLE lines (order_id int REFERENCES orders, item text)",
    "CREATE TABLE audit (id serial, what text)",
    "CREATE TABLE stock AS SELECT 'bolt' AS item, 100 AS n",
    "CREATE TABLE log (n int)",
    """CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
         INSERT INTO audit (what) VALUES ('taken: ' || NEW.item);
         UPDATE stock SET n = n - 1 WHERE item = NEW.item;
         RETURN NEW; END $$""",
    "CREATE TRIGGER take AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION take()",
]
WAITING = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


def steps(db):
    db.setup(*SCHEMA)
    server, (holder, buyer, *others) = db.server(), [db.connect() for _ in range(12)]
    for turn in range(4):
        need(not failed(ask(holder, "BEGIN; UPDATE stock SET n = n + 1")), "the row was not locked")
        order = value(buyer, "INSERT INTO orders (customer) VALUES ('buyer') RETURNING id")
        line, opened = background(ask, buyer, "INSERT INTO lines VALUES (lastval(), 'bolt')"), []
        within(5, lambda: line.done() or value(server, WAITING))
        for i, other in enumerate([] if os.environ.get("CONTROL") else others):
            begun = background(ask, other, f"BEGIN; INSERT INTO log AS l{i} VALUES (1)")
            opened.append((other, begun))
            if not within(2, begun.done) or not value(server, WAITING):
                break
        if opened and opened[-1][1].done():
            ask(opened.pop()[0], "COMMIT")
        need(not failed(ask(holder, "COMMIT")), "the lock was not freed")
        within(2, line.done)
        for other, begun in opened:
            begun.result(30)
            ask(other, "COMMIT")
        answer = line.result(30)
        stored = holder.execute("WITH gone AS (DELETE FROM lines RETURNING *) SELECT id, customer FROM gone JOIN orders ON id = order_id").fetchall()
        assert stored == ([] if failed(answer) else [(order, "buyer")]), f"turn {turn}: the line of order {order} got {answer}, and was stored under {stored}"


case(steps, direct=True, backends=8)
