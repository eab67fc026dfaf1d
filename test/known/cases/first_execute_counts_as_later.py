"""On PostgreSQL 18, a batch's first Execute is treated as the first, whatever was bound before it.

Steps: a session has 70 custom settings. In one batch, bind a statement that reads one, and execute DECLARE.
Expected: 25P01, as directly outside a block.
Today: it is accepted, since the proxy has given the backend the setting by a query.
"""

from lib import SYNC, Wire, bind, case, execute, need_version, parse, query


def steps(db):
    client = Wire(db.connect())
    client.ask(query(";".join(f"SET app.s{i} = '1'" for i in range(70))))
    answer = client.ask(parse("SELECT 1"), parse("SELECT current_setting('app.s1')", "r"), bind("r", "p"),
                        parse("DECLARE c CURSOR FOR SELECT 1"), bind(), execute(), SYNC)
    assert getattr(answer, "code", None) == "25P01", f"a DECLARE outside a block got {answer}"


case(steps, direct=True, before=lambda: need_version(18))
