"""Commands on a small held cursor are answered as PostgreSQL answers them.

Steps: each sequence below, after DECLARE c NO SCROLL CURSOR WITH HOLD.
Expected: the last answer of each, as directly.
Before: 55000, 0A000, 42P03, and 34000.
Cause: MOVE BACKWARD ALL at the start is taken for a backward scan, and RESET ALL for a new encoding. A failed block
is not looked at first. namesCursor finds the name c in the word SELECT, so the rollback closes the cursor.
"""

from lib import ask, case, failed

SEQUENCES = {
    ("MOVE BACKWARD ALL IN c",): "MOVE 0",
    ("BEGIN", "RESET ALL", "FETCH c"): "é",
    ("BEGIN", "DECLARE c CURSOR FOR SELECT 1", "FETCH c"): "25P02",
    ("BEGIN", "INSERT INTO t VALUES ('x')", "SELECT one()", "ROLLBACK", "FETCH c"): "é",
}


def steps(db):
    db.setup("CREATE TABLE t AS SELECT 'é' AS v", "CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql AS "
             "'DECLARE own CURSOR FOR SELECT 1; n int; BEGIN OPEN own; FETCH own INTO n; CLOSE own; RETURN n; END'")
    wrong = []
    for sequence, want in SEQUENCES.items():
        session = db.connect()
        session.execute("DECLARE c NO SCROLL CURSOR WITH HOLD FOR TABLE t")
        answer = [ask(session, sql) for sql in sequence][-1]
        if (answer.code if failed(answer) else answer) != want:
            wrong.append(f"{'; '.join(sequence)} got {answer}")
    assert not wrong, " | ".join(wrong)


case(steps, direct=True)
