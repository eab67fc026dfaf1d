"""A Bind with the wrong number of parameters gets 08P01, also in a failed block.

Steps: a session prepares a statement with one parameter. Others take its backends. A block fails, and then binds it with none.
Expected: 08P01, as directly.
Today: 25P02.
Cause: the backend lacks the statement, and cannot prepare it in a failed block.
"""

from lib import SYNC, Wire, begin_write, bind, case, failed, query


def steps(db):
    session, rivals = Wire(db.connect()), [db.connect() for _ in range(4)]
    session.ask(query("PREPARE p (int) AS SELECT $1"))
    for rival in rivals:
        begin_write(rival)
        session.ask(query("BEGIN; SELECT 1 / 0"))
        got = session.ask(bind("p"), SYNC)
        assert failed(got) and got.code == "08P01", f"the Bind got {got}"
        session.ask(query("ROLLBACK"))


case(steps, direct=True, replicas=0)
