"""A failed block can still describe a statement that has no rows.

Steps: a client parses an INSERT as the unnamed statement, or an EXECUTE of one, and others take its backend.
It runs a block that fails, and describes the statement.
Expected: it gets no error, as directly.
Today: it gets 25P02.
"""

from lib import SYNC, Wire, begin_write, bind, case, execute, failed, message, need, parse, query


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    for name, sql in ("", "INSERT INTO t VALUES (1)"), ("s", "EXECUTE p"):
        wire = Wire(db.connect())
        wire.ask(query("PREPARE p AS INSERT INTO t VALUES (2)"))
        wire.ask(parse(sql, name), SYNC)
        for _ in range(3):
            begin_write(db.connect())
        wire.ask(parse("BEGIN", "begin"), bind("begin"), execute(), SYNC)
        need(failed(wire.ask(parse("SELECT txid_current() / 0", "bad"), bind("bad"), execute(), SYNC)), "the block did not fail")
        got = wire.ask(message(b"D", f"S{name}\0".encode()), SYNC)
        assert not failed(got), f"{sql} got {got}"


case(steps, direct=True, replicas=0)
