"""PREPARE TRANSACTION after LISTEN is refused, as it is directly.

Steps: BEGIN; LISTEN jobs; PREPARE TRANSACTION 'x'.
Expected: 0A000.
"""

from lib import ask, case, failed


def steps(db):
    app = db.connect()
    app.execute("BEGIN; LISTEN jobs")
    answer = ask(app, "PREPARE TRANSACTION 'x'")
    assert failed(answer), f"it gave {answer}"


case(steps, direct=True, settings={"max_prepared_transactions": "5"})
