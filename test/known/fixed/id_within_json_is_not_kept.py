"""A replay keeps a new row's id when the reply has it within JSON or within the row's text.

Steps: two blocks insert into a table with a serial key, in a CTE. One selects the new row as JSON and one as text. The primary crashes, and both commit. With CONTROL=1 they select the id.
Expected: both commit, with the ids that they were shown.
Before: both got 40001, cause replies_differ.
Cause: a value was kept only if it was a column of the reply.
"""

import os
import re

from lib import ask, case, failed, value


def steps(db):
    db.setup("CREATE TABLE t (id serial PRIMARY KEY, note text)")
    blocks = {}
    for form in "to_json(added)::text", "added::text":
        session = db.connect()
        value(session, "BEGIN")
        shown = value(session, f"WITH added AS (INSERT INTO t (note) VALUES ('{form}') RETURNING *) SELECT {'id' if os.environ.get('CONTROL') else form} FROM added")
        blocks[form] = session, int(re.search(r"\d+", str(shown))[0])
    db.fail_over()
    answers = {form: ask(session, "COMMIT") for form, (session, _) in blocks.items()}
    assert not any(map(failed, answers.values())), answers
    for form, (session, shown) in blocks.items():
        assert value(session, f"SELECT id FROM t WHERE note = '{form}'") == shown, f"the row of {form} has another id"


case(steps)
