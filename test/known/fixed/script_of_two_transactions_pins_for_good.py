"""An idle session with nothing but settings and prepared statements survives a failover (C1, B11).

Steps: a table has created_at DEFAULT now(). Each session sends one Query of two transactions that insert into it, with a RESET ALL behind them,
or with PREPARE, EXECUTE and DEALLOCATE. Then the primary crashes while they are idle. With CONTROL=1 the column has no default.
Expected: the sessions go on.
Before: each is pinned for good, and gets FATAL 08006. DISCARD TEMP, and an EXECUTE of a statement from an earlier Query, pin likewise.
"""

import os

from lib import ask, case, failed, need

INSERT = "INSERT INTO orders (n) VALUES (1)"
SCRIPTS = [f"BEGIN; {INSERT}; COMMIT; BEGIN; {INSERT}; COMMIT; RESET ALL",
           f"PREPARE p AS {INSERT}; BEGIN; EXECUTE p; COMMIT; BEGIN; EXECUTE p; COMMIT; DEALLOCATE p"]


def steps(db):
    db.setup(f"CREATE TABLE orders (n int, created_at timestamptz {'' if os.environ.get('CONTROL') else 'DEFAULT now()'})")
    sessions = [db.connect() for _ in SCRIPTS]
    for session, script in zip(sessions, SCRIPTS):
        need(not failed(answer := ask(session, script)), f"{script}: {answer}")
    db.fail_over()
    ended = [answer for session in sessions if failed(answer := ask(session, "SELECT 1"))]
    assert not ended, f"{len(ended)} of {len(SCRIPTS)} idle sessions were ended: {ended[0]}"


case(steps)
