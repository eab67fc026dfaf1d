"""A replay stores what its first run did, also if an enum has gained a label that a soft cast had missed (P4).

Steps: a block stores JSON_VALUE(... RETURNING an enum), or the like, for a label that does not exist. Another session adds it. Fail over, commit.
CONTROL=1 has no failover. Needs PostgreSQL 17.
Expected: the first run's value, or 40001.
Before: COMMIT, and the row has the new label.
Cause: compareBindings lets a label come or go since "a statement that named one would fail in one of its runs". ON ERROR swallows that.
"""

import os
import time

from lib import ask, case, failed

# name: setup, the block, what another session commits, a check. @ is a prefix.
T = "CREATE TYPE @e AS ENUM ('a'); CREATE TABLE @o (v text)"
FORMS = {
    "value": (T, ["""INSERT INTO @o VALUES (JSON_VALUE('"b"', '$' RETURNING @e DEFAULT 'a' ON ERROR))"""], "ALTER TYPE @e ADD VALUE 'b'", "SELECT v = 'a' FROM @o"),
    "table": (T, ["""INSERT INTO @o SELECT v FROM JSON_TABLE('["b"]', '$[*]' COLUMNS (v @e PATH '$'))"""], "ALTER TYPE @e ADD VALUE 'b'", "SELECT v IS NULL FROM @o"),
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
