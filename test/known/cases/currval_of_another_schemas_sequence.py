"""currval gives the value that the session's insert has drawn, also from a sequence in another schema than its table.

Steps: t2.items is LIKE t1.items INCLUDING ALL, so it draws on t1's sequence. public has a table items too. With the path t2, public
a session inserts, others take the backends, and it asks for currval.
Expected: its id.
Today: 55000 "not yet defined in this session".
Cause: currval.Request.reachedBy guesses public's namesake, though the footprint has t1.
"""

import time

from lib import ask, begin_write, case, value


def steps(db):
    db.setup("CREATE SCHEMA t1", "CREATE SCHEMA t2", "CREATE TABLE items (id serial)", "CREATE TABLE t1.items (id serial)",
             "CREATE TABLE t2.items (LIKE t1.items INCLUDING ALL)")
    time.sleep(1.5)
    client = db.connect()
    client.execute("SET search_path = t2, public")
    drawn = value(client, "INSERT INTO items DEFAULT VALUES RETURNING id")
    for _ in range(4):
        rival = db.connect()
        begin_write(rival)
        rival.execute("SELECT nextval('t1.items_id_seq')")
    got = ask(client, "SELECT currval('t1.items_id_seq')")
    assert got == drawn, f"it drew {drawn}, and currval gives {got}"


case(steps, direct=True, replicas=0)
