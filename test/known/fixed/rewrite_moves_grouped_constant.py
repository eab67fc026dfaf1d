"""A rewritten INSERT ... SELECT stores the rows that the client's text does (P4).

Steps: insert from a query that has ROLLUP over a constant column, with RETURNING id. Fail over, commit. CONTROL=1 has no failover.
Expected: the total's row has NULL there, or 40001.
Before: COMMIT, and it has the constant.
Cause: selectFromQuery moves constants out of the query, past its grouping sets.
"""

import os
import time

from lib import ask, case, failed

# name: setup, the block, what another session commits, a check. @ is a prefix.
FORMS = {
    "rollup": ("CREATE TABLE @t (id serial PRIMARY KEY, name text, n int)",
               ["INSERT INTO @t (name, n) SELECT 'a', count(*) FROM generate_series(1, 2) GROUP BY ROLLUP (1) RETURNING id"], None, "SELECT count(name) = 1 FROM @t"),
}


def steps(db):
    sessions, wrong = {}, []
    for name, (setup, *_) in FORMS.items():
        db.setup(setup.replace("@", name + "_"))
    time.sleep(1)
    for name, (_, block, other, _) in FORMS.items():
        sessions[name] = db.connect()
        for sql in ["BEGIN", *block]:
            sessions[name].execute(sql.replace("@", name + "_"))
        if other:
            db.setup(other.replace("@", name + "_"))
    if not os.environ.get("CONTROL"):
        db.fail_over()
    for name, (*_, check) in FORMS.items():
        answer = ask(sessions[name], "COMMIT")
        print(name, answer)
        if not failed(answer) and db.once(check.replace("@", name + "_")) is not True:
            wrong.append(name)
    assert not wrong, f"committed with wrong data: {wrong}"


case(steps)
