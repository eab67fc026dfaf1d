"""A statement that PREPARE made keeps its columns (W1).

Steps: PREPARE p AS SELECT * FROM t, while another session takes that backend. A column is added, p is executed, the column is dropped, and p is executed again.
Expected: 0A000 and then the row, as directly.
Before: the row with the new column, and then 0A000.
Cause: Set.Mirror (relay/prepared/set.go) runs the PREPARE again on a backend that lacks it, and does not compare the columns with the first.
"""

from lib import ask, begin_write, case, failed


def steps(db):
    db.setup("CREATE TABLE t (a int)", "INSERT INTO t VALUES (1)")
    for _ in range(3):
        session, rival = db.connect(), db.connect()
        ask(session, "PREPARE p AS SELECT * FROM t")
        begin_write(rival)
        answers = []
        for change in "ADD b int", "DROP b":
            ask(session, f"ALTER TABLE t {change}")
            answers.append(ask(session, "EXECUTE p"))
        assert failed(answers[0]) and answers[1] == 1, f"with the new column it got {answers[0]}, and without it {answers[1]}"


case(steps, direct=True)
