"""A portal's later rows have the session's latest currval.

Steps: a session inserts a row. In a later block it fetches one row of a portal that calls currval for each row,
inserts again, and fetches the next.
Expected: that row has the new id, as directly.
Today: it has the id from before the block.
"""

import struct

from lib import SYNC, Wire, bind, case, message, parse, query

ONE_ROW = message(b"E", b"p\0" + struct.pack("!i", 1))


def steps(db):
    db.setup("CREATE TABLE t (id serial)")
    wire, insert = Wire(db.connect()), query("INSERT INTO t DEFAULT VALUES RETURNING id")
    wire.ask(insert)
    wire.ask(query("BEGIN"))
    wire.ask(parse("SELECT currval('t_id_seq') FROM generate_series(1, 2)"), bind(portal="p"), ONE_ROW, SYNC)
    drawn = wire.ask(insert)
    got = wire.ask(ONE_ROW, SYNC)
    assert got == drawn, f"currval gave {got} after the session had drawn {drawn}"


case(steps, direct=True, replicas=0)
