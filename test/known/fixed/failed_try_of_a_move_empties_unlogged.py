"""A move of the home keeps unlogged tables, and carries on if a try fails (regions.md).

Steps: two regions of three nodes have an unlogged table of 1,000 rows. Run `holdfast switchover --region east`.
The two far nodes that are not to be promoted cannot follow the winner until it has made way. No server crashes.
Expected: the table has its rows then, and when the home has moved.
Before: the old home replayed the far winner's log, and elected again on that, for which no rows were kept. The command exited with 0.
"""

from lib import Regions, case, wait_for


def steps(db):
    db.setup("CREATE UNLOGGED TABLE cart AS SELECT generate_series(1, 1000) AS n")
    move = db.strand_a_move()
    wait_for(lambda: move.done() or "could not commit in its region" in (db.root / "db4.log").read_text(), "db4 does not make way")
    db.thaw(db.frozen)
    assert (rows := db.answer("SELECT count(*) FROM cart")) == 1000, f"after the failed try the table has {rows} of 1000 rows"
    said = move.result()
    assert (rows := db.answer("SELECT count(*) FROM cart")) == 1000, f"the table has {rows} of 1000 rows, and the command said {said.stdout}{said.stderr}"


case(steps, kind=Regions)
