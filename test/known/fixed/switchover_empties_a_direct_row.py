"""An operator's switchover does not empty an unlogged table unasked, also if its first row comes at the last moment (switchover.md).

Steps: an ordinary role tries each server. Ask for a switchover. A lock on an emptied unlogged table delays the agent's last look for rows. Meanwhile that role
writes the first row of an unlogged table in another database, through a proxy.
Expected: the servers refuse the role, and the row is still there or its write has failed.
Versions: 15 and 18
"""

from lib import ask, background, case, failed, need, wait_for, within

WAITERS = "SELECT count(*) FROM pg_locks WHERE relation = 'emptied'::regclass AND NOT granted"
WRITE = "INSERT INTO cache VALUES (1)"


def steps(db):
    db.setup("CREATE UNLOGGED TABLE emptied AS SELECT 1 AS n", "DELETE FROM emptied", "CREATE TABLE t (n int)", "CREATE DATABASE other")
    db.setup("CREATE UNLOGGED TABLE cache (n int)", "GRANT ALL ON cache TO PUBLIC", dbname="other")
    login = db.shut_out("writer", dbname="other")
    wait_for(db.could_switch_over, "the standbys are not ready")
    block, locker, writer = db.connect(), db.server(), db.connect(proxy=1, **login)
    block.execute("BEGIN; INSERT INTO t VALUES (1)")  # the last look waits for it
    switchover = background(db.holdfast, "switchover")
    wait_for(lambda: any("beginning a switchover" in log.read_text(errors="replace") for log in db.root.rglob("*.log")), "the switchover did not begin")
    locker.execute("BEGIN; LOCK emptied")
    block.execute("COMMIT")
    wait_for(lambda: switchover.done() or ask(locker, WAITERS), "the agent did not look")
    write = background(ask, writer, WRITE)
    within(0.3, write.done)
    ask(locker, "ROLLBACK")
    written = write.result()
    switchover.result()
    need(not failed(rows := db.once("SELECT count(*) FROM cache", dbname="other")), rows)
    assert rows == 1 or failed(written), "the table is empty"


case(steps, hba=[])
