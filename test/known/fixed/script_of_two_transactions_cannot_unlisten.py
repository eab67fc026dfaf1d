"""A multi-statement Query works as usual (J4), if it has no need to be refused.

Steps: a table has created_at DEFAULT now(). A listener sends one Query of two transactions that insert into it, and then UNLISTEN *.
Another session ends the same Query with SELECT pg_backend_pid(). With CONTROL=1 the column has no default.
Expected: both run, as directly.
Before: both get 0A000, the first with "a view or function cannot list or leave the session's channels", though there is neither.
"""

import os

from lib import ask, case, failed

SCRIPT = "BEGIN; INSERT INTO orders (n) VALUES (1); COMMIT; " * 2


def steps(db):
    db.setup(f"CREATE TABLE orders (n int, created_at timestamptz {'' if os.environ.get('CONTROL') else 'DEFAULT now()'})")
    listener = db.connect()
    listener.execute("LISTEN news")
    answers = ask(listener, SCRIPT + "UNLISTEN *"), ask(db.connect(), SCRIPT + "SELECT pg_backend_pid()")
    assert not any(map(failed, answers)), f"the Queries got {answers}"


case(steps, direct=True)
