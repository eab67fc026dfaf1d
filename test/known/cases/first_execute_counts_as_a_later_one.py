"""A batch's first Execute may be a VACUUM, whatever was described ahead of it.

Steps: on PostgreSQL 18, a session runs PREPARE, and others take its backend. It then describes that statement and runs VACUUM, with one Sync.
Expected: the VACUUM runs, as directly.
Today: it gets 25001.
"""

from lib import SYNC, Wire, begin_write, bind, case, execute, message, need_version, parse, query


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    wire = Wire(db.connect())
    wire.ask(query("PREPARE p AS SELECT 1"))
    for _ in range(3):
        begin_write(db.connect())
    got = wire.ask(message(b"D", b"Sp\0"), parse("VACUUM t"), bind(), execute(), SYNC)
    assert got == "VACUUM", f"it got {got}"


case(steps, direct=True, before=lambda: need_version(18), replicas=0)
