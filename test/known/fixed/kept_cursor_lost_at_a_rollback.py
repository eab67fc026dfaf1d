"""A cursor WITH HOLD that was declared in an earlier transaction outlasts a rollback (W1, P5).

Steps: a session declares a small one. A later block writes, reads pg_cursors and rolls back. Then the same with a batch whose
first statement fails, so that the read of pg_cursors never runs. No fault is needed.
Expected: FETCH goes on, as directly.
Before: it gets 34000.
Cause: returnCursors (internal/proxy/relay/cursorcopy.go) drops the proxy's copy as it sends the DECLARE, which a rollback undoes or an error skips.
"""

from lib import SYNC, Wire, bind, case, execute, parse, query

LOOK = "SELECT count(*) FROM pg_cursors"


def steps(db):
    db.setup("CREATE TABLE t (k int CHECK (k > 0))")
    block = [query(sql) for sql in ("BEGIN", "INSERT INTO t VALUES (1)", LOOK, "ROLLBACK")]
    batch = [b"".join(parse(sql) + bind() + execute() for sql in ("INSERT INTO t VALUES (0)", LOOK)) + SYNC]
    answers = []
    for requests in block, batch:
        client = Wire(db.connect())
        for request in query("DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 3)"), *requests:
            client.ask(request)
        answers.append(client.ask(query("FETCH 1 FROM held")))
    assert answers == ["1", "1"], f"FETCH gives {answers}"


case(steps, direct=True)
