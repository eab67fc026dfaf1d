"""A replay stores what its first run stored, or ends with 40001 (P4).

Steps: a block inserts what a built-in function reads in the catalog. Another session changes that: KIND=grant (the default), comment or sequence. Fail over, and commit.
Expected: what the first run stored, or 40001. CONTROL=1 leaves the change out.
Before: COMMIT, with the new answer.
Cause: the catalog's copy has no grants on tables, comments or owners of sequences, and such a call did not count as resting on other rows.
"""

import os

from lib import ask, case, failed

KINDS = {
    "grant": ("has_table_privilege('clerk', 'c', 'select')::text", "GRANT SELECT ON c TO clerk"),
    "comment": ("obj_description('c'::regclass, 'pg_class')", "COMMENT ON TABLE c IS 'new'"),
    "sequence": ("pg_get_serial_sequence('c', 'id')", "ALTER SEQUENCE c_id_seq OWNED BY NONE"),
}


def steps(db):
    call, change = KINDS[os.environ.get("KIND", "grant")]
    db.role("clerk")
    db.setup("CREATE TABLE t (v text)", "CREATE TABLE c (id serial)", "COMMENT ON TABLE c IS 'old'")
    first, session = db.once(f"SELECT {call}"), db.connect()
    session.execute("BEGIN")
    session.execute(f"INSERT INTO t VALUES ({call})")
    if not os.environ.get("CONTROL"):
        db.setup(change)
    db.fail_over()
    answer = ask(session, "COMMIT")
    assert failed(answer) or (stored := db.once("TABLE t")) == first, f"the first run stored {first!r}, and the replay committed {stored!r}"


case(steps)
