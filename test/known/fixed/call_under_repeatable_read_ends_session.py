"""A procedure that commits can be called with a parameter when the default level is repeatable read.

Steps: ten sessions call it at once. Then a new session calls it in the extended protocol.
Expected: CALL, as directly.
Before: FATAL 08006, "the server refuses one of its settings: SET TRANSACTION ISOLATION LEVEL must be called before any query". Each try also costs a backend.
Cause: runAheadOf sends BEGIN ISOLATION LEVEL READ COMMITTED behind the client's Parse, which has taken the snapshot.
"""

from lib import SYNC, Wire, background, bind, case, execute, parse, value


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE PROCEDURE batch(n int) LANGUAGE plpgsql AS "
             "'BEGIN INSERT INTO t VALUES (n); COMMIT; PERFORM pg_sleep(n); END'")
    *others, session = [db.connect(options=r"-c default_transaction_isolation=repeatable\ read") for _ in range(11)]
    for call in [background(value, other, "CALL batch(2)") for other in others]:
        call.result()
    answer = Wire(session).ask(parse("CALL batch(0)"), bind(), execute(), SYNC)
    assert answer == "CALL", f"it got {answer}"


case(steps, direct=True)
