"""No session gets another's setting, even one that RESET ALL has passed over.

Steps: a session sets search_path. In a block it gives that its default locally, runs RESET ALL, and commits.
Expected: new sessions have the default, as directly.
Before: those that got its backend had its value.
"""

from lib import case


def steps(db):
    default = db.once("SHOW search_path")
    for local in "SET LOCAL search_path TO DEFAULT", "SELECT set_config('search_path', NULL, true)":
        session = db.connect()
        for sql in "SET search_path = acme", "BEGIN", local, "RESET ALL", "COMMIT":
            session.execute(sql)
        got = db.strangers("SELECT current_setting('search_path')")
        assert got == {default}, f"after {local}, others got {got}"


case(steps, replicas=0)
