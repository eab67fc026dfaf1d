"""Describe of a prepared `EXECUTE s` gives the columns that PostgreSQL gives, also after s was replaced.

Steps: PREPARE s, and Parse `EXECUTE s` under a name. Replace s by a statement with another column. Let others
take the backends, and Describe the first.
Expected: the column of the first s, as directly.
Today: that of the second.
"""

from lib import begin_write, case


def steps(db):
    client = db.connect()
    client.execute("PREPARE s AS SELECT 1 AS first")
    client.pgconn.prepare(b"e", b"EXECUTE s")
    client.execute("DEALLOCATE s")
    client.execute("PREPARE s AS SELECT 1 AS second")
    columns = set()
    for _ in range(6):
        begin_write(db.connect())
        columns.add(client.pgconn.describe_prepared(b"e").fname(0).decode())
    assert columns == {"first"}, f"the columns are {columns}"


case(steps, direct=True)
