"""Describe of a prepared `EXECUTE s` gives the columns that PostgreSQL gives, also after s was replaced.

Steps: PREPARE s, and Parse `EXECUTE s` under a name. Replace s by a statement with another column. Let others
use the backends, and Describe the first.
Expected: the column of the first s, as directly.
Today: that of the second.
"""

from lib import ask, case


def steps(db):
    client = db.connect()
    client.execute("PREPARE s AS SELECT 1 AS first")
    client.pgconn.prepare(b"e", b"EXECUTE s")
    client.execute("DEALLOCATE s")
    client.execute("PREPARE s AS SELECT 1 AS second")
    db.crowd_out(4)
    described = client.pgconn.describe_prepared(b"e")
    columns = [described.fname(i).decode() for i in range(described.nfields)]
    assert columns == ["first"], f"the columns are {columns}"


case(steps, direct=True)
