"""On PostgreSQL 18, a simple Query after an Execute with no Sync leaves the implicit transaction open.

Steps: Execute an INSERT, send a Query, then Execute a statement that fails, and Sync.
Expected: no row, as directly.
Today: the Query commits the INSERT, as on PostgreSQL 15.
"""

from lib import SYNC, Wire, bind, case, execute, need_version, parse, query


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    client = Wire(db.connect())
    client.ask(parse("INSERT INTO t VALUES (1)"), bind(), execute(), query("SELECT 1"))
    client.ask(parse("SELECT 1/0"), bind(), execute(), SYNC)
    rows = db.once("SELECT count(*) FROM t")
    assert rows == 0, f"{rows} row of the failed transaction is committed"


case(steps, direct=True, before=lambda: need_version(18))
