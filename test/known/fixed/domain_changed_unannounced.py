"""A statement goes by a domain as it is now, also if a superuser has evaded the event trigger to change it.

Steps: a direct session gives a domain a default or a check that changes work_mem, or gives its name to such a domain. At once another
session uses it: alone, in a block, within a savepoint, or at repeatable read with a snapshot from before the change. Then it changes backends.
Expected: the session has the new value, as directly, or an error.
Before: on PostgreSQL 15 it had the old one, if the statement came before the agent's next poll.
Cause: such a change invalidates no relation or function, and the backend's check asked for nothing else.
Versions: 15 and 18
"""

from itertools import product

from lib import ask, case, failed, refused

SETS = "set_config('work_mem', '9MB', false)"
INSERT, CAST = "INSERT INTO t{i} (n) VALUES (1)", "SELECT 'x'::d{i}, txid_current() FROM (SELECT count(*) FROM t{i}) locked"
CHANGES = [(f"ALTER DOMAIN d{{i}} SET DEFAULT {SETS}", INSERT),
           (f"ALTER DOMAIN d{{i}} ADD CHECK ({SETS} IS NOT NULL) NOT VALID", CAST),
           ("ALTER DOMAIN d{i} RENAME TO old{i}; ALTER DOMAIN other{i} RENAME TO d{i}", CAST)]
OPENINGS = [[], ["BEGIN"], ["BEGIN", "SAVEPOINT s"], ["BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT txid_current()"]]
FORMS = list(enumerate(product(CHANGES, OPENINGS)))


def steps(db):
    server = db.server()
    server.execute("SET holdfast.node = 'elsewhere'")
    db.setup(*(f"CREATE DOMAIN d{i} AS text; CREATE DOMAIN other{i} AS text CHECK ({SETS} IS NOT NULL); CREATE TABLE t{i} (n int, s d{i})" for i, _ in FORMS))
    for i, ((change, use), opening) in FORMS:
        session = db.connect()
        for sql in [use.format(i=i)] * 5 + opening:
            session.execute(sql)
        server.execute(change.format(i=i))
        if not any(failed(ask(session, sql)) for sql in [use.format(i=i)] + ["COMMIT"] * bool(opening)):
            got = db.everywhere(session, "SHOW work_mem")
            assert all(answer == "9MB" or refused(answer) for answer in got), f"after {opening} and {change}, in place of 9MB it got {got}"
        session.close()


case(steps, direct=True)
