"""A pinned session's block may choose its isolation level after a RESET.

Steps: a session logs in with a custom setting and makes a temporary table. It begins a block, resets that setting, and in a later request runs SET TRANSACTION.
Expected: the level is set, as directly.
Before: 25001. The proxy puts the startup value back by a query, which takes the snapshot, and cannot move the session.
"""

from lib import ask, case


def steps(db):
    client = db.connect(options="-c app.tenant=mine")
    client.execute("CREATE TEMP TABLE basket ()")
    client.execute("BEGIN")
    client.execute("RESET app.tenant")
    answer = ask(client, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
    assert answer == "SET", f"SET TRANSACTION got {answer}"


case(steps, direct=True)
