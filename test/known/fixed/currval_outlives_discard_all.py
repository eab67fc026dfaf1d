"""After DISCARD ALL a session has no currval.

Steps: a session draws a value. Another holds that backend while the first runs DISCARD ALL. The first then asks for currval, several times.
Expected: 55000, as directly.
Before: the value from before, which for a pool that resets with DISCARD ALL is the last borrower's.
Cause: discardAll (internal/proxy/relay/commands.go) left seqHome, so ownsSequences still held on the first backend.
"""

from lib import ask, begin_write, case, failed


def steps(db):
    db.setup("CREATE SEQUENCE s")
    client, other = db.connect(), db.connect()
    for _ in range(10):
        client.execute("SELECT nextval('s')")
        begin_write(other)
        client.execute("DISCARD ALL")
        other.execute("ROLLBACK")
        answer = ask(client, "SELECT currval('s')")
        assert failed(answer), f"currval gave {answer}"


case(steps, direct=True)
