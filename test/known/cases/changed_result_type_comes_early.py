"""SQL's EXECUTE of a statement whose result type has changed is parsed before it fails.

Steps: a session prepares SELECT * of a table, which then gets another column. Others take its backends. It sends EXECUTE by the extended protocol.
Expected: ParseComplete comes first, and then 0A000, as directly.
Today: the error comes first.
"""

from lib import SYNC, Wire, begin_write, bind, case, execute, failed, parse


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    session = Wire(db.connect())
    session.ask(parse("SELECT * FROM t", "p"), SYNC)
    db.setup("ALTER TABLE t ADD m int")
    for _ in range(3):
        begin_write(db.connect())
        session.send(parse("EXECUTE p"), bind(), execute(), SYNC)
        first, got = session.input.peek(1)[:1], session.reply()
        assert failed(got) and got.code == "0A000", f"it got {got}"
        assert first == b"1", f"the first reply is {first}"


case(steps, direct=True, replicas=0)
