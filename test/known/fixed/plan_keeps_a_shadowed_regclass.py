"""A new session's function finds the table that a regclass constant now means.

Steps: f has pg_relation_size('t'), and a session calls it. A migration makes an empty t earlier on the search path. A new session calls f.
Expected: 0, as on a new connection of its own.
Guards against: keeping plans across a change outside the statement's footprint, which lacks the names in a body's constants.
"""

import time

from lib import ask, begin_write, case, need


def steps(db):
    def call():
        with db.connect(options="-c search_path=tenant,public") as session:
            begin_write(session)
            return ask(session, "SELECT f()"), ask(session, "COMMIT")

    db.setup("CREATE SCHEMA tenant", "CREATE TABLE t AS SELECT 1 x",
             "CREATE FUNCTION f() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN pg_relation_size('t'); END$$")
    time.sleep(1.5)
    need(call()[0] == call()[0] == 8192, "the first table's size")
    db.setup("CREATE TABLE tenant.t (x int)", proxy=1)
    sizes = {call()[0] for _ in range(3)}
    assert sizes == {0}, f"new sessions get {sizes}"


case(steps, direct=True, replicas=0)
