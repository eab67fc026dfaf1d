"""A session does not get another's value of a module's setting when the backend first loads that module (J1).

Steps: sessions with pg_trgm.similarity_threshold = 0.9 use the backends, and none loads pg_trgm. Others then call it, and read the setting.
Expected: its default, as directly.
Before: 0.9.
Cause: the proxy reset the setting and loaded the module in one transaction. The server then gives the new setting each value on the stack
of its placeholder in turn, and passes over the reset, whose source ranks lower.
"""

from lib import case


def steps(db):
    db.setup("CREATE EXTENSION pg_trgm")
    db.strangers("SELECT txid_current()", options="-c pg_trgm.similarity_threshold=0.9")
    got = db.strangers("SELECT current_setting('pg_trgm.similarity_threshold') FROM similarity('a', txid_current()::text)")
    assert got == {"0.3"}, f"they got {got}"


case(steps, direct=True, replicas=0)
