"""A replay keeps the id and the UUID that RETURNING has shown in the forms of PostgreSQL 18.

Steps: in a block each, insert a row with RETURNING new.id, with RETURNING old.*, new.*, and with RETURNING WITH (NEW AS n) n.id.
Kill the primary, and commit. CONTROL=1 writes RETURNING id instead.
Expected: each commits, with the values that it saw, as docs/generated-values.md says of a column of RETURNING.
Before: each got 40001.
Cause: a column was taken for the table's only if it was bare or had the table's name, and the parser has
the grammar of PostgreSQL 17. Note that old.id must never be taken for the generated value.
"""

import os
import time

from lib import ask, case, need_version, value

FORMS = ["id"] * 3 if os.environ.get("CONTROL") else ["new.id, new.token", "old.*, new.*", "WITH (NEW AS n) n.id"]


def steps(db):
    db.setup(*(f"CREATE TABLE t{i} (id serial PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), n int)" for i in range(3)),
             *(f"INSERT INTO t{i} (n) VALUES (0)" for i in range(3)))
    time.sleep(1)
    sessions, seen = [db.connect() for _ in FORMS], []
    for i, form in enumerate(FORMS):
        sessions[i].execute("BEGIN")
        seen.append(sessions[i].execute(f"INSERT INTO t{i} (n) VALUES (1) RETURNING {form}").fetchone())
    db.fail_over()
    lost = [f"RETURNING {form} got {answer[:5]}" for form, session in zip(FORMS, sessions) if (answer := ask(session, "COMMIT")) != "COMMIT"]
    assert not lost, "; ".join(lost)
    for i, row in enumerate(seen):
        assert value(sessions[i], f"SELECT id FROM t{i} WHERE n = 1") in row, "another id is stored"


case(steps, before=lambda: need_version(18))
