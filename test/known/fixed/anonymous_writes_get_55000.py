"""An audit trigger works for sessions that have no user.

Steps: a trigger logs coalesce(current_setting('app.usr', true), session_user). A function runs SET LOCAL by EXECUTE if it is given a user.
A pool opens 40 sessions. In turn each runs three requests: half of them with a user, and half without.
Expected: every insert succeeds, as directly and on commit 72a1acf.
Before: some got 55000, and such a session got it again for each later request.
Cause: only eight sessions at once began on a backend that lacked the setting, and a setting that is unknown stays so.
"""

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE log (who text)",
             """CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO log VALUES (coalesce(current_setting('app.usr', true), session_user)); RETURN NEW; END $$""",
             "CREATE TRIGGER audit BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION audit()",
             """CREATE FUNCTION act_as(who text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                IF who IS NOT NULL THEN EXECUTE format('SET LOCAL app.usr = %L', who); END IF; END $$""")
    pool, errors = [db.connect() for _ in range(40)], []
    for turn in range(3):
        for i, session in enumerate(pool):
            session.execute("BEGIN")
            session.execute("SELECT act_as(NULL)" if i % 2 else "SELECT act_as('ann')")
            if failed(answer := ask(session, "INSERT INTO t VALUES (1)")):
                errors.append((turn, i, answer.code))
            session.execute("COMMIT")
    assert not errors, f"{len(errors)} of 120 inserts failed: {errors[:8]}"


case(steps, direct=True)
