"""An operator's switchover does not take an unlogged sequence back unasked (operations.md, Switchover).

Steps: set such a sequence to 500 with is_called false, and ask for a switchover. With CONTROL=1 is_called is true.
Then replace it with two that are unused, and ask again.
Expected: the first is refused, or the sequence keeps its place. The second succeeds.
Before: the first succeeded, and the next value was 1.
Cause: pg_sequence_last_value is null for that sequence, as for a new one.
"""

import os

from lib import case, failed, need, wait_for, within


def steps(db):
    db.setup("CREATE UNLOGGED SEQUENCE tickets", f"SELECT setval('tickets', 500, {bool(os.environ.get('CONTROL'))})")

    def decided():
        result = db.holdfast("switchover")
        return result.returncode == 0 or "tickets" in result.stderr

    wait_for(lambda: db.could_switch_over() and decided(), "the switchover was neither done nor refused")
    need(db.writes_within(30, "CREATE TABLE IF NOT EXISTS t ()") is None, "no primary serves")
    ticket = db.once("SELECT nextval('tickets')")
    assert not failed(ticket) and ticket >= 500, f"a sequence that was set to 500 gives {ticket}"

    db.setup("DROP SEQUENCE tickets", 'CREATE UNLOGGED SEQUENCE "Unused" START 7', "CREATE UNLOGGED SEQUENCE downwards INCREMENT -1")
    assert within(60, lambda: db.could_switch_over() and db.holdfast("switchover").returncode == 0), "unused sequences stop a switchover"


case(steps)
