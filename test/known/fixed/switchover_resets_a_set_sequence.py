"""An operator's switchover does not take an unlogged sequence back unasked (switchover.md, Unlogged tables).

Steps: set such a sequence to 500 with is_called false, and ask for a switchover. With CONTROL=1 is_called is true.
Then replace it with two that are unused, and ask again.
Expected: both succeed, and the sequence keeps its place.
Before: the first succeeded, and the next value was 1.
Cause: pg_sequence_last_value is null for that sequence, as for a new one.
"""

import os

from lib import case, failed, need, within


def steps(db):
    db.setup("CREATE UNLOGGED SEQUENCE tickets", f"SELECT setval('tickets', 500, {bool(os.environ.get('CONTROL'))})")

    assert within(60, lambda: db.could_switch_over() and db.holdfast("switchover").returncode == 0), "a sequence stops a switchover"
    need(db.writes_within(30, "CREATE TABLE IF NOT EXISTS t ()") is None, "no primary serves")
    ticket = db.once("SELECT nextval('tickets')")
    assert not failed(ticket) and ticket >= 500, f"a sequence that was set to 500 gives {ticket}"

    db.setup("DROP SEQUENCE tickets", 'CREATE UNLOGGED SEQUENCE "Unused" START 7', "CREATE UNLOGGED SEQUENCE downwards INCREMENT -1")
    assert within(60, lambda: db.could_switch_over() and db.holdfast("switchover").returncode == 0), "unused sequences stop a switchover"


case(steps)
