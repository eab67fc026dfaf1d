"""One client's login ends no other's session, and open sessions outlive the removal of their authority (docs/security.md, A16, F1).

Steps: a client logs in by certificate. The agents' client_ca_file loses its authority, and before the proxies are reloaded another client logs in with that certificate.
The primary fails over. With CONTROL=1 there is no second client.
Expected: the first session goes on, whatever the second is told. The console, which needs no agent's word, still admits the certificate.
Before: the second client is admitted, and both get FATAL 08006 when they next need a new backend.
Cause: attempt.enterCertificate (internal/shared/login/signed.go) passed over the agent's refusal, and Relay.join gives a class the credentials of its latest login.
"""

import os

from lib import Certificates, ask, case, failed


def steps(db):
    db.cleanup.enter_context(files.folder)
    db.setup("CREATE ROLE holdfast_certificate", "CREATE ROLE robot LOGIN SUPERUSER IN ROLE holdfast_certificate")
    robot = files.make("robot", "robot")
    app = db.connect(**robot)
    files.make("new", "new", None)
    files.trusted.write_text((files.dir / "new.crt").read_text())
    second = None if os.environ.get("CONTROL") else db.once("SELECT 1", **robot)
    console = db.once("SHOW POOLS", dbname="holdfast", **robot)
    db.fail_over()
    answer = ask(app, "SELECT 1 FROM pg_current_xact_id()")
    assert answer == 1 and not failed(console), f"the first client got: {answer}; the second: {second}; the console's: {console}"


files = Certificates("hostssl all robot all cert\nhost all all all scram-sha-256\n")
case(steps, settings=files.settings)
