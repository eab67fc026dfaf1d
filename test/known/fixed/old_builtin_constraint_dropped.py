"""DROP INDEX does not remove a UNIQUE constraint of the built-in database, although commit 3599dc4 made it under a name of the user's.

Steps: open what that commit stored for testdata/named_unique/made-by.sql, and drop the constraint's index. With CONTROL=1 this build makes the table.
Expected: 2BP01, as on PostgreSQL.
Before: it was dropped, since that commit stored the same bytes for CREATE UNIQUE INDEX.
"""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import psycopg

from lib import HOLDFAST, SPARE_PORT, ask, case, dial, failed, need, wait_for

OLD = Path(__file__).parent.parent / "testdata" / "named_unique"


@contextlib.contextmanager
def builtin(data):
    sessions = []

    def logged_in():
        with contextlib.suppress(psycopg.OperationalError):
            sessions.append(dial(host="127.0.0.1", port=SPARE_PORT, user="postgres", password="secret", dbname="app"))
        return sessions

    with subprocess.Popen([HOLDFAST, "db", "--dir", data, "--listen", f"127.0.0.1:{SPARE_PORT}"], env={**os.environ, "PGPASSWORD": "secret"}) as server:
        try:
            wait_for(logged_in, "the built-in database did not start")
            with sessions[0] as session:
                yield session
        finally:
            server.terminate()


def steps(db):
    data = db.root / "builtin"
    with builtin(data) as session:
        session.execute((OLD / "made-by.sql").read_text())
    if not os.environ.get("CONTROL"):
        shutil.rmtree(data / "store")
        shutil.copytree(OLD / "store", data / "store")
    with builtin(data) as session:
        answer = ask(session, "DROP INDEX one_per_code")
        assert failed(answer), "DROP INDEX has removed a constraint"
        need(answer.code == "2BP01", answer)


case(steps, replicas=0)
