"""After the primary's agent has been stopped in good order, no reader finds an unlogged table empty.

Steps: fill an unlogged table with a trigram index that takes about 9 s to build. A client counts its
rows again and again, each time in a repeatable-read block. Send SIGTERM to the primary's agent, as a rolling restart does.
Expected: each count is the number of rows, or an error. With CONTROL=1 the table has no such index.
Before: one block, which begins on the new primary, counts 0 rows and commits. The next has them all again.
"""

import os
import signal
import time

from lib import ask, background, case, failed, wait_for

FILL = "INSERT INTO cache SELECT i, md5(i::text) || md5((-i)::text) || md5((2 * i)::text) FROM generate_series({}, {}) i"
INDEX = "CREATE INDEX words ON cache USING gin (body gin_trgm_ops)"


def steps(db):
    db.setup("CREATE EXTENSION pg_trgm", "CREATE UNLOGGED TABLE cache (id int PRIMARY KEY, body text)", FILL.format(1, 50_000))
    began = time.monotonic()
    db.setup(INDEX, "DROP INDEX words")
    rows = min(max(int(50_000 * 9 / (time.monotonic() - began)), 50_000), 600_000)
    db.setup(FILL.format(50_001, rows), *([] if os.environ.get("CONTROL") else [INDEX]))

    wait_for(db.could_switch_over, "the standbys are not ready")
    before, reader, counts, done = db.status(), db.connect(), [], []

    def read():
        while not done:
            ask(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ")
            counts.append(ask(reader, "SELECT count(*) FROM cache"))
            ask(reader, "COMMIT")
            ask(reader, "ROLLBACK") if reader.info.transaction_status else time.sleep(0.1)

    reading = background(read)
    wait_for(lambda: rows in counts, "the reader does not work")
    os.kill(db.nodes[before["primary"]]["agent_pid"], signal.SIGTERM)
    wait_for(lambda: db.status().get("epoch", 0) > before["epoch"], "no other node took over")
    asked = len(counts)
    wait_for(lambda: rows in counts[asked + 1:], "the rows did not come back")
    done.append(True)
    reading.result(30)
    wrong = [count for count in counts if not failed(count) and count != rows]
    assert not wrong, f"a repeatable-read block counted {wrong[0]} of {rows} rows after the stop"


case(steps)
