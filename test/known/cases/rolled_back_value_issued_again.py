"""A sequence value that a client was shown is not issued again, also if its request rolled back (P7).

Steps: stall replication. One request begins a block, draws a value and rolls back. Fail over. Another client draws.
Expected: the values differ, or the first client gets an error in place of a value.
Today: both get the same value.
"""

from lib import Wire, background, case, failed, need, query, within

DRAW = "SELECT nextval('ids')"


def steps(db):
    db.setup("CREATE SEQUENCE ids INCREMENT 50")
    client = Wire(db.connect())
    client.ask(query("BEGIN; SELECT pg_current_xact_id(); ROLLBACK"))
    senders = db.stall_replication()
    draw = background(client.ask, query(f"BEGIN; {DRAW}; ROLLBACK"))
    within(1, draw.done)
    db.fail_over(senders)
    first, second = draw.result(), db.once(DRAW, proxy=1)
    need(not failed(second), second)
    assert first != str(second), f"both clients were given {first}"


case(steps)
