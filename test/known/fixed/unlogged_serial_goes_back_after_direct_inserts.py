"""An unlogged table's serial goes on from its last id after a switchover, also if a direct connection was inserting.

Steps: a direct session inserts a row every 30 ms into an unlogged table with a serial key. Three switchovers, each followed by an insert through a proxy.
Expected: that insert succeeds. CONTROL=1 has the writer use a proxy too.
The danger: SET LOGGED copies the sequence's tuple with its log_cnt, so up to 32 more draws write no WAL. A setval of the present state in that transaction would zero it.
Versions: 15 and 18
"""

from lib import *


def steps(db):
    db.setup("CREATE UNLOGGED TABLE t (id serial PRIMARY KEY)")
    for _ in range(3):
        wait_for(db.could_switch_over, "no switchover is possible")
        writer, enough = db.connect() if os.environ.get("CONTROL") else db.server(), threading.Event()

        def write():
            while not enough.wait(0.03):
                ask(writer, "INSERT INTO t DEFAULT VALUES")

        writing = background(write)
        time.sleep(0.1)
        need(db.holdfast("switchover").returncode == 0, "the switchover was refused")
        enough.set()
        writing.result()
        answer = db.once("INSERT INTO t DEFAULT VALUES")
        assert not failed(answer), f"after a switchover an insert gets {answer}"


case(steps)
