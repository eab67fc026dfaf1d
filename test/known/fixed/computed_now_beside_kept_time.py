"""A transaction has one time, also where the input 'now' is stored or computed text (P4, hidden_clock).

Steps: insert with RETURNING of a default now(), insert a text cast to timestamptz whose value is 'now', fail over, commit. CONTROL=1 has no failover.
Expected: both rows have the same time, or 40001.
Before: COMMIT, with two times.
Cause: only constants and parameters are searched for the word; a cast from text at run time is not counted as reading the clock.
"""

import os
import time

from lib import ask, case, failed

# name: setup, the block, what another session commits, a check. @ is a prefix.
T = "CREATE TABLE @t (id serial PRIMARY KEY, at timestamptz DEFAULT now()); CREATE TABLE @s AS SELECT 'now'::text w"
SEEN, ONE = "INSERT INTO @t DEFAULT VALUES RETURNING id, at", "SELECT count(DISTINCT at) = 1 FROM @t"
FORMS = {
    "stored": (T, [SEEN, "INSERT INTO @t (at) SELECT w::timestamptz FROM @s"], None, ONE),
    "joined": (T, [SEEN, "INSERT INTO @t (at) VALUES (('n' || 'ow')::timestamptz)"], None, ONE),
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
