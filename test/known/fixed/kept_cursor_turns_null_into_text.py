"""A held cursor gives the rows that it gives directly (H15, W1).

Steps: with array_nulls = off, a session declares a held cursor over ARRAY['a', NULL], changes its time zone, and fetches.
Expected: {a,NULL}.
Before: {a,"NULL"}.
Cause: ReadBack (internal/proxy/relay/cursors/rows.go) has a backend read the kept text back under the session's settings; Kept.Copy does not know array_nulls.
"""

from lib import ask, case, failed


def steps(db):
    app = db.connect()
    for sql in "SET array_nulls = off", "DECLARE c CURSOR WITH HOLD FOR SELECT ARRAY['a', NULL]", "SET TIME ZONE 'Asia/Tokyo'":
        app.execute(sql)
    answer = ask(app, "FETCH c")
    assert answer == ["a", None] or failed(answer), f"the cursor gave {answer}"


case(steps, direct=True)
