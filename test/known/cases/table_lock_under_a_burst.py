"""A burst of statements that wait for a LOCK TABLE does not keep others from the rest of the database.

Steps: on a budget of 16, all of it open, lock a table. Thirty clients send two kinds of write to it at the same moment. Another writes elsewhere.
Expected: that write succeeds, as directly.
Today: it gets 53300. Every backend is taken before the proxy has learnt that the table is locked, which takes 50 ms.
"""

import time

from lib import Wire, ask, background, case, failed, query


def steps(db):
    db.setup("CREATE TABLE locked (a int, b int)", "CREATE TABLE other (n int)")
    migration, bystander, *writers = [db.connect() for _ in range(32)]
    for answer in [background(ask, writer, f"SELECT pg_current_xact_id(), pg_sleep(1) AS shape_{i}") for i, writer in enumerate(writers)]:
        answer.result()
    migration.execute("BEGIN; LOCK locked")
    for writer, column in zip([Wire(writer) for writer in writers], "a" * 14 + "b" * 16):
        writer.send(query(f"UPDATE locked SET {column} = 1"))
    time.sleep(1)
    answer = ask(bystander, "INSERT INTO other VALUES (1)")
    migration.execute("ROLLBACK")
    assert not failed(answer), f"a write to another table got {answer}"


case(steps, direct=True, backends=16)
