"""Read-only SQL on a replication connection answers as it does directly, or is refused.

Versions: 15 and 18
Steps: on a connection with replication=database, declare a cursor WITH HOLD and fetch from it. Then send a SET and a failing SELECT in one Query.
Expected: the row, or a refusal of the DECLARE. The SET is rolled back.
Before: the DECLARE succeeded, and the FETCH got 34000. The SET stayed.
"""

from lib import ask, case, failed


def steps(db):
    session = db.connect(replication="database")
    declared, fetched = ask(session, "DECLARE c CURSOR WITH HOLD FOR SELECT 1"), ask(session, "FETCH c")
    ask(session, "SET work_mem = '7MB'; SELECT 1 / 0")
    setting = ask(session, "SHOW work_mem")
    assert (failed(declared) or fetched == 1) and setting != "7MB", f"the FETCH gets {fetched}, and work_mem is {setting}"
    ask(session, "SET work_mem = '7MB'; SET lock_timeout = 5")
    assert ask(session, "SHOW work_mem") == "7MB", "two SETs in one Query have no effect"


case(steps, direct=True, replicas=0)
