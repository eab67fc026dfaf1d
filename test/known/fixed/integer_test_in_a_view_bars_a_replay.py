"""A block that writes through a view is replayed if the view ranks nothing that the replay makes anew.

Steps: a block inserts a row with a serial id, and updates another through a view with WHERE stock > 0. The primary dies.
With CONTROL=1 the view equates the column.
Expected: COMMIT.
"""

import os

from lib import ask, case


def steps(db):
    db.setup("CREATE TABLE items (id serial PRIMARY KEY, stock int); INSERT INTO items (stock) VALUES (5)",
             f"CREATE VIEW stocked AS SELECT * FROM items WHERE stock {'= 5' if os.environ.get('CONTROL') else '> 0'}")
    session = db.connect()
    for sql in "BEGIN", "INSERT INTO items (stock) VALUES (1)", "UPDATE stocked SET stock = 4 WHERE id = 1":
        session.execute(sql)
    db.fail_over()
    got = ask(session, "COMMIT")
    assert got == "COMMIT", f"it got {got}"


case(steps, settings={"autovacuum": "off"})
