"""A block that starts clean by RESET ALL and then gives its tenant by SET LOCAL is ordinary work, and must not cost a backend each time.

Steps: 60 times, a session runs BEGIN; RESET ALL; SET LOCAL app.tenant = '7'; a SELECT; COMMIT. It counts the server processes that served it.
Expected: a few, as at e453cbd: that RESET ALL cannot have passed over anything. With CONTROL=1 there is no RESET ALL.
Before: 60. A proxy replaces 20 backends a second, so such work is held to that rate, and gets 53300 beyond it.
Cause: finish (internal/proxy/relay/commit.go) taints the backend for any local value in the transaction, though it came after the RESET ALL or was no default.
"""

import os

from lib import case, value


def steps(db):
    session, backends = db.connect(options="-c holdfast.pids=backend"), set()
    for _ in range(60):
        for sql in "BEGIN", "SELECT 1" if os.environ.get("CONTROL") else "RESET ALL", "SET LOCAL app.tenant = '7'":
            session.execute(sql)
        backends.add(value(session, "SELECT pg_backend_pid()"))
        session.execute("COMMIT")
    assert len(backends) < 20, f"60 transactions used up {len(backends)} backends"


case(steps, replicas=0)
