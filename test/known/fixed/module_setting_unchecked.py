"""A module that a session has loaded checks the values of its settings (W1).

Steps: a session uses pg_trgm, which is not preloaded, and then sets pg_trgm.similarity_threshold to 7.
Expected: 22023, as directly.
Before: the SET succeeds. The module later takes its default.
Cause: the SET runs on a backend that has not loaded the module, where the setting is a placeholder that takes any text.
"""

import time

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE EXTENSION pg_trgm")
    time.sleep(0.5)
    for _ in range(3):
        session = db.connect()
        ask(session, "SELECT similarity('a', 'b')")
        answer = ask(session, "SET pg_trgm.similarity_threshold = 7")
        assert failed(answer), f"a threshold of 7 got {answer}"


case(steps, direct=True)
