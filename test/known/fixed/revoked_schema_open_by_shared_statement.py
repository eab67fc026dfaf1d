"""A role that has lost USAGE on a schema can no longer run its prepared statements on that schema's tables (J1, B15).

Steps: sessions of one login take the roles clerk and intern by SET ROLE, and prepare the same SELECT and UPDATE of payroll.salaries.
REVOKE USAGE ON SCHEMA payroll FROM intern. A second later, both go on with their statements. With CONTROL=1 the clerk's session is idle.
Expected: the intern gets 42501 each time, as directly, where the server parses the statement again after the REVOKE.
Before: it goes on reading and updating, for as long as the clerk's session is the first to run the statement on a backend.
Cause: internal/proxy/relay/prepared/context.go, Share and immaterial, leave the role out of a statement's alias, since the client's own
Parse has checked USAGE. That holds only until the server parses the shared copy again, which it does under whichever role
comes first. Nothing has the intern's statement parsed again after a change of rights (AsRunNow, and standsFor in set.go).
"""

import os
import time

import psycopg

from lib import case, need

STATEMENTS = ["SELECT amount FROM payroll.salaries WHERE id = %s", "UPDATE payroll.salaries SET amount = amount + 1 WHERE id = %s RETURNING amount"]


def run(session, sql):
    try:
        return session.execute(sql, [1], prepare=True).fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


def steps(db):
    web = db.role("web", "NOINHERIT")
    db.setup("CREATE ROLE clerk ROLE web", "CREATE ROLE intern ROLE web", "CREATE SCHEMA payroll",
             "CREATE TABLE payroll.salaries AS SELECT 1 AS id, 1000 AS amount",
             "GRANT USAGE ON SCHEMA payroll TO clerk, intern", "GRANT SELECT, UPDATE ON payroll.salaries TO clerk, intern")
    clerk, intern = db.connect(**web), db.connect(**web)
    for session, role in (clerk, "clerk"), (intern, "intern"):
        session.execute(f"SET ROLE {role}")
        session.prepare_threshold = 1000  # only the two statements are prepared
        need(all(isinstance(run(session, sql), int) for sql in STATEMENTS * 3), f"{role} could not run its statements")
    db.setup("REVOKE USAGE ON SCHEMA payroll FROM intern")
    time.sleep(1)
    for sql in STATEMENTS:
        answers = []
        for _ in range(10):
            if not os.environ.get("CONTROL"):
                need(isinstance(run(clerk, sql), int), "the clerk was refused")
            answers.append(run(intern, sql))
        assert set(answers) == {"42501"}, f"after the REVOKE, the intern's {sql.split()[0]} got {answers}"
    for role in "clerk", "intern":  # and where each transaction takes its role
        db.setup(f"GRANT USAGE ON SCHEMA payroll TO {role}")
    sessions = {role: db.connect(**web) for role in ("clerk", "intern")}

    def as_role(role):
        with sessions[role].transaction():
            sessions[role].execute(f"SET LOCAL ROLE {role}", prepare=False)
            return run(sessions[role], STATEMENTS[1])

    for role, session in sessions.items():
        session.prepare_threshold = 1000
        need(isinstance(as_role(role), int), f"{role} could not run its statement")
    db.setup("REVOKE USAGE ON SCHEMA payroll FROM intern")
    answers = [(isinstance(as_role("clerk"), int), as_role("intern")) for _ in range(10)]
    assert set(answers) == {(True, "42501")}, f"with SET LOCAL ROLE they got {answers}"


case(steps, direct=True)
