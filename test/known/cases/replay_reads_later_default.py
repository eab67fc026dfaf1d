"""A replayed insert or held cursor has the data of its first run, or gets 40001 (P4; docs/effects.md, Writes that a replay cannot vouch for).

Steps: two blocks each make a table and insert into it. One is a typed table, whose column's domain has a default that reads the table rate.
The other's default reads a large object. A third block declares a cursor WITH HOLD that reads that object.
Another client changes both from 1 to 2. The primary dies. The first two commit, and the third fetches.
Expected: 1 each time, or 40001.
Today: the cursor gives 2, with no error.
Cause: internal/relay/heldcursor.go goes by the locks after the DECLARE, and lo_get takes its own only at the FETCH.
CONTROL=1 leaves the failover out.
"""

import os
import time

from lib import ask, case, failed, need

BLOB = "encode(lo_get(777), 'escape')::int"
BLOCKS = {
    "typed table": (["CREATE TABLE a OF item", "INSERT INTO a DEFAULT VALUES"], ["COMMIT", "SELECT price FROM a"]),
    "large object": ([f"CREATE TABLE b (price int DEFAULT {BLOB})", "INSERT INTO b DEFAULT VALUES"], ["COMMIT", "SELECT price FROM b"]),
    "held cursor": ([f"DECLARE c CURSOR WITH HOLD FOR SELECT {BLOB} FROM one"], ["FETCH c"]),
}


def steps(db):
    db.setup("CREATE TABLE rate AS SELECT 1 AS v", "CREATE TABLE one AS SELECT 1", "SELECT lo_from_bytea(777, '1')",
             "CREATE FUNCTION current_rate() RETURNS int STABLE LANGUAGE sql AS 'SELECT v FROM rate'",
             "CREATE DOMAIN priced int DEFAULT current_rate()", "CREATE TYPE item AS (price priced)")
    time.sleep(0.5)
    sessions = {name: db.connect() for name in BLOCKS}
    for name, session in sessions.items():
        for sql in "BEGIN", *BLOCKS[name][0]:
            need(not failed(ask(session, sql)), f"{sql} failed")
    db.setup("UPDATE rate SET v = 2", "SELECT lo_put(777, 0, '2')")
    if not os.environ.get("CONTROL"):
        db.fail_over()
    answers = {name: [ask(session, sql) for sql in BLOCKS[name][1]] for name, session in sessions.items()}
    wrong = {name: got[-1] for name, got in answers.items() if not failed(got[0]) and got[-1] != 1}
    assert not wrong, f"these have a value from after their reply: {wrong}"


case(steps)
