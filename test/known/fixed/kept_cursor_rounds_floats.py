"""A held cursor gives a float in binary exactly, whatever the server's extra_float_digits.

Steps: the servers have extra_float_digits = 0. Hold a cursor over one third, and fetch it in binary.
Expected: the stored value, as directly.
Before: 0.333333333333333.
Cause: Kept.Copy (internal/proxy/relay/cursors/copy.go) looks only at the session's own value of that setting.
"""

from lib import case


def steps(db):
    db.setup("CREATE TABLE t AS SELECT 1 / 3::float8 AS f")
    session = db.connect()
    session.execute("DECLARE held CURSOR WITH HOLD FOR TABLE t")
    (answer,) = session.execute("FETCH held", binary=True).fetchone()
    assert answer == 1 / 3, f"got {answer!r}"


case(steps, direct=True, settings={"extra_float_digits": "0"})
