"""A reload takes up new certificates and keeps existing sessions (docs/security.md, A16), which then survive a failover (F1).

Steps: a client logs in by certificate. The operator puts a new authority in client_ca_file, and reloads. The primary fails over. With CONTROL=1 the old authority stays in the file too.
Expected: the session goes on, as it does after a change of password or its certificate's expiry.
Before: FATAL 08006, when it next needs a new backend.
Cause: Door.checkSigned (internal/shared/login/signed.go) verifies the chain again for each backend, as of the login's time but against today's file.
"""

import os

from lib import Certificates, ask, case, failed, need


def steps(db):
    db.cleanup.enter_context(files.folder)
    db.setup("CREATE ROLE holdfast_certificate", "CREATE ROLE robot LOGIN IN ROLE holdfast_certificate")
    app = db.connect(**files.make("robot", "robot"))
    files.make("new", "new", None)
    files.trusted.write_text((files.dir / "new.crt").read_text() + (files.trusted.read_text() if os.environ.get("CONTROL") else ""))
    need(not failed(db.once("RELOAD", dbname="holdfast")), "the reload failed")
    db.fail_over()
    answer = ask(app, "SELECT 1 FROM pg_current_xact_id()")
    assert answer == 1, f"the session got: {answer}"


files = Certificates("hostssl all robot all cert\nhost all all all scram-sha-256\n")
case(steps, settings=files.settings)
