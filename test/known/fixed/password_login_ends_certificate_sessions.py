"""The first matching rule decides a login, and one client's login ends no other's session (A7, A9, A14, F1).

Steps: the servers are reached over TLS, as by default off the loopback. A role is moving to certificates: it is a member of holdfast_certificate, and the rules still admit
its password. One client logs in by certificate, and then another by password. The primary fails over. With CONTROL=1 nobody uses the password.
Expected: the password is accepted, and the first session goes on.
Before: the first session gets FATAL 08006 when it next needs a new backend. Where no backend is open yet, the password's login itself gets "connection requires a valid client certificate".
Cause: the servers' rule `hostssl all +holdfast_certificate all cert` (internal/agent/postgres/entrance/door.go) refuses the proxy's login by password, and Proxy.logIn does not
then use the agent's door. Relay.join (internal/proxy/relay/class.go) has by then replaced the credentials of the whole class with the latest.
"""

import os

from lib import Certificates, ask, case


def steps(db):
    db.cleanup.enter_context(files.folder)
    db.setup("CREATE ROLE holdfast_certificate")
    password = db.role("robot", "IN ROLE holdfast_certificate")
    app = db.connect(**files.make("robot", "robot"))
    login = 1 if os.environ.get("CONTROL") else db.once("SELECT 1", **password)
    db.fail_over()
    answer = ask(app, "SELECT 1 FROM pg_current_xact_id()")
    assert (login, answer) == (1, 1), f"the client with a password got: {login}; the one with a certificate: {answer}"


files = Certificates("hostssl all robot all cert\nhost all all all scram-sha-256\n", 'backend_tls.mode = "cluster"')
case(steps, settings=files.settings)
