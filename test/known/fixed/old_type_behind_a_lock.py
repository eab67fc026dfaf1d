"""A call that has waited for the lock of ALTER COLUMN TYPE does not round by the old type, which another session has compiled (J1, B15).

Steps: a function keeps a price in a variable of a column's type, and other sessions have called it. A direct connection locks the table.
A new session's insert waits for that lock. The column goes from int to numeric, and the change commits. The same is done within a block.
Expected: 1.25 is stored, as directly, or the transaction gets 40001 and stores nothing.
Before: 1 is stored.
Cause: a backend's compiled types were compared with the catalog only before a statement was sent.
"""

from lib import ask, background, case, failed, value, wait_for


def steps(db):
    direct, wrong = db.server(), []
    for name, opening in ("lone", "SELECT 1"), ("block", "BEGIN; INSERT INTO log VALUES (1)"):
        db.setup("CREATE TABLE IF NOT EXISTS log (n int)", f"CREATE TABLE {name} (amount int)",
                 f"CREATE FUNCTION {name}_price() RETURNS numeric LANGUAGE plpgsql AS 'DECLARE v {name}.amount%TYPE := 1.25; BEGIN RETURN v; END'")
        db.strangers(f"SELECT {name}_price(), txid_current()")
        session = db.connect()
        session.execute(opening)
        direct.execute(f"BEGIN; LOCK {name}")
        insert = background(ask, session, f"INSERT INTO {name} VALUES ({name}_price())")
        wait_for(lambda: value(direct, f"SELECT count(*) FROM pg_locks WHERE relation = '{name}'::regclass AND NOT granted"), "the insert does not wait")
        direct.execute(f"ALTER TABLE {name} ALTER amount TYPE numeric; COMMIT")
        answers = [insert.result(60), ask(session, "COMMIT")]
        stored = value(direct, f"SELECT amount::text FROM {name}")
        if stored != (None if any(failed(answer) and answer.code == "40001" for answer in answers) else "1.25"):
            wrong.append(f"the {name} insert got {answers} and stored {stored}")
    assert not wrong, "; ".join(wrong)


case(steps, direct=True, replicas=0)
