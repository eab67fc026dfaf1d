"""A session whose server is lost in the middle of a large row gets an explicit error (P5).

Steps: outside a block, ask for one row of 40 MB, and read only its first bytes. Fail over, and read on.
Expected: the row or an error, and then ReadyForQuery.
Today: the connection closes in the middle of the row.
"""

import contextlib
import struct

from lib import Wire, case, query

SIZE = 40_000_000


def steps(db):
    client = Wire(db.connect())
    client.send(query(f"SELECT clock_timestamp(), pg_is_in_recovery(), repeat('x', {SIZE})"))
    while (header := struct.unpack("!ci", client.input.read(5)))[0] != b"D":
        client.input.read(header[1] - 4)
    db.fail_over()
    row = b""
    with contextlib.suppress(ConnectionError):
        row = client.input.read(header[1] - 4)
    assert len(row) >= SIZE, "the connection closed in the middle of the row, with no error"


case(steps)
