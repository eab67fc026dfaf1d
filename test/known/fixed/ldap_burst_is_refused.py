"""Logins wait their turn, within login_timeout, while the directory keeps answering.

Steps: a directory answers one login after another, in 80 ms each. 100 clients log in at once, through two proxies.
With CONTROL=1 there are 20.
Expected: all are admitted within about 8 s, as they are by PostgreSQL's own ldap method.
Before the fix: over 40 get 57P03, which says that the LDAP server could not be reached. Through one proxy all are admitted.
Cause: Judge.check (internal/agent/directory) starts its 4 s before it waits for one of the 32 turns. Each proxy sends it 32 logins,
so with two proxies half of that time can be gone before the directory is asked. No bind here takes over 2.6 s.
"""

import os
import socket
import subprocess
import threading
import time

import psycopg

from lib import HOLDFAST, PORT, SPARE_PORT, Error, ask, background, case, dial, failed, need, need_program, within


def reopen(db, more="", programs=None):
    """Stops the cluster, and starts it again with more lines in its configuration. Says whether it came up."""
    db.stop()
    config, listing = db.root / "settings.toml", db.dir / "cluster.json"
    config.write_text(config.read_text() + more)
    with (db.root / "up.log").open("w") as log:
        db.up = subprocess.Popen([HOLDFAST, "up", "--dir", db.dir, "--pg-bin", programs or db.programs, "--port", str(PORT),
                                  "--config", config, *db.flags[:2]], stdout=log, stderr=log)
    return within(25, lambda: listing.exists() or db.up.poll() is not None) and db.up.poll() is None and within(20, db.healthy)


def start_directory(db):
    """Runs OpenLDAP on SPARE_PORT."""
    need_program(["/usr/sbin/slapd", "-VV"], "slapd")
    folder = db.root / "ldap"
    folder.mkdir()
    (folder / "conf").write_text("include /etc/ldap/schema/core.schema\ninclude /etc/ldap/schema/cosine.schema\nmoduleload back_mdb\n"
                                 f"database mdb\nsuffix dc=example\ndirectory {folder}\n")
    subprocess.run(["/usr/sbin/slapadd", "-f", folder / "conf"], check=True, text=True, input=(
        "dn: dc=example\nobjectClass: domain\ndc: example\n\n"
        "dn: uid=ann,dc=example\nobjectClass: account\nobjectClass: simpleSecurityObject\nuid: ann\nou: staff\nuserPassword: secret\n"))
    slapd = subprocess.Popen(["/usr/sbin/slapd", "-f", folder / "conf", "-h", f"ldap://127.0.0.1:{SPARE_PORT}", "-d", "0"])
    db.cleanup.callback(slapd.wait)
    db.cleanup.callback(slapd.kill)


def use_directory(db, keys):
    db.setup("CREATE ROLE holdfast_ldap", "CREATE USER ann IN ROLE holdfast_ldap")
    (db.root / "hba").write_text("host all ann all ldap\nhost all all all scram-sha-256\n")
    return reopen(db, f'[proxy]\nhba_file = "{db.root}/hba"\n[agent.logins.ldap]\n{keys}\n')


def log_in(**login):
    try:
        with dial(**login) as session:
            return ask(session, "SELECT current_user")
    except psycopg.OperationalError as error:
        return Error(None, str(error).rpartition("failed: ")[2])


def burst(db, clients, proxies):
    logins = [{**db.login(proxy), "user": "ann", "password": "secret", "connect_timeout": 55} for proxy in range(proxies)]
    need(log_in(**logins[0]) == "ann", "a lone login fails")
    answers = [each.result() for each in [background(lambda login: log_in(**login), logins[i % proxies]) for i in range(clients)]]
    errors = [answer for answer in answers if failed(answer)]
    assert not errors, f"{len(errors)} of {clients} logins are refused: {errors[0]}"


def relay_slowly(listener):
    turn = threading.Lock()

    def serve(near):
        with near, socket.create_connection(("127.0.0.1", SPARE_PORT)) as far:
            while request := near.recv(4096):
                if b"secret" in request:
                    with turn:
                        time.sleep(0.08)
                far.sendall(request)
                near.sendall(far.recv(4096))

    while True:
        background(serve, listener.accept()[0])


def steps(db):
    start_directory(db)
    background(relay_slowly, socket.create_server(("127.0.0.1", SPARE_PORT + 1), backlog=500))
    need(use_directory(db, f'urls = ["ldap://127.0.0.1:{SPARE_PORT + 1}"]\nuser_dn = "uid=$username,dc=example"'), "no second start")
    burst(db, 20 if os.environ.get("CONTROL") else 100, 2)


case(steps, replicas=0)
