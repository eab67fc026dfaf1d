"""A switchover holds clients only briefly, and keeps unlogged tables, although the host that archives WAL has gone silent (switchover.md, backups.md, P7).

Steps: an unlogged table has 1,000 rows. pg_receivewal streams from the primary, with history_command set as backups.md says. It freezes, as on a host that
has lost power, and the application writes 25 MB. Switch over while a client inserts into a logged table.
CONTROL=1 leaves pg_receivewal running. TIMEOUT=5min sets wal_sender_timeout to that.
Expected: the switchover succeeds or is refused. The client gets no error, and the rows are there.
Before the fix: nothing is served until wal_sender_timeout ends that stream, for up to a minute, and clients get 57P03. With a longer timeout the table is emptied too.
Cause: the checkpointer writes the shutdown checkpoint only once every WAL sender is stopping, and one whose socket is full never gets there. BeginShutdown and
LogicalSenders end only senders that have a database, and sendersPatience begins only after the checkpoint.
"""

import os
import subprocess
import time

from lib import Cluster, ask, background, case, failed, pg_bin, value, wait_for


class Streamed(Cluster):
    def _start(self):
        self.agent = ["[agent]", f'history_command = "cp %p {self.shared}/%f"']
        super()._start()


def steps(db):
    db.setup("CREATE UNLOGGED TABLE cache AS SELECT generate_series(1, 1000) AS n", "CREATE TABLE orders (note text)")
    server, client, folder = db.server(), db.connect(), db.root / "stream"
    folder.mkdir()
    receiver = subprocess.Popen([pg_bin() / "pg_receivewal", "-d", db.nodes[db.primary()]["dsn"], "-D", folder, "--no-loop"], stderr=subprocess.DEVNULL)
    db.cleanup.callback(receiver.kill)
    wait_for(lambda: value(server, "SELECT state = 'streaming' FROM pg_stat_replication WHERE application_name = 'pg_receivewal'"), "the stream did not start")
    if not os.environ.get("CONTROL"):
        db.freeze([receiver.pid])
    client.execute("INSERT INTO orders SELECT repeat('x', 500) FROM generate_series(1, 50000)")
    wait_for(db.could_switch_over, "no standby could take over")

    began, errors, switchover = time.monotonic(), [], background(db.holdfast, "switchover")
    while not switchover.done():
        if failed(answer := ask(client, "INSERT INTO orders VALUES ('one')")):
            errors.append(answer)
        time.sleep(0.05)
    took, said = time.monotonic() - began, switchover.result().stdout + switchover.result().stderr
    rows = db.once("SELECT count(*) FROM cache")
    assert not errors and rows == 1000, f"the switchover took {took:.0f} s, the client got {len(errors)} errors {set(errors)}, and {rows} of 1000 rows are left. It said: {said}"


case(steps, kind=Streamed, settings={"wal_sender_timeout": os.environ["TIMEOUT"]} if os.environ.get("TIMEOUT") else {})
