"""What describes a connection gives the client's own, or an error, whichever of the two connections has TLS.

Steps: one proxy has TLS towards the servers, and the other has not. Clients with and without TLS ask both: by pg_stat_ssl, by sslinfo, by a function,
a view and a policy, by system_user and for their address. They ask again after the workers have been killed. An auditor lists them while they are idle.
Expected: pg_stat_ssl in a statement is right. So is the rest where both connections are plain. Elsewhere it is right, or gets 0A000.
Before: each described the proxy's connection, so a policy that demands TLS let a plain client in.
"""

import re
import signal
from pathlib import Path

from lib import ask, case, failed, need, send_signal, shell, socket_of, value

OWN = "FROM pg_stat_ssl WHERE pid = pg_backend_pid()"
STORED = ["SELECT ssl_is_used()", "SELECT ssl_version() IS NOT NULL", "SELECT secure()", "TABLE own", "SELECT EXISTS (TABLE cards)", "EXECUTE asks",
          f"SELECT ssl {OWN} AND EXISTS (TABLE listed)"]


def steps(db):
    clerk = db.role("clerk")
    db.setup("CREATE EXTENSION sslinfo", f"CREATE FUNCTION secure() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT ssl {OWN}); END'", f"CREATE VIEW own AS SELECT ssl {OWN}",
             "CREATE VIEW listed AS SELECT pid FROM pg_stat_activity", "CREATE TABLE cards AS SELECT 1 n", "ALTER TABLE cards ENABLE ROW LEVEL SECURITY",
             "CREATE POLICY secure ON cards USING (ssl_is_used())", "GRANT SELECT ON cards, own, listed TO clerk")
    cert, key, sessions = db.root / "proxy.crt", db.root / "proxy.key", {}
    shell(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout {key} -out {cert} && chmod 644 {key}")
    for proxy, mode in enumerate(["auto", "cluster"]):
        config = db.dir / "conf" / f"{db.proxies[proxy]['name']}.toml"
        text = re.sub(r"(?m)^\[proxy\.(backend_)?tls\]\n(\s*mode = .*\n)?", "", config.read_text())
        config.write_text(text + f'\n[proxy.tls]\ncert_file = "{cert}"\nkey_file = "{key}"\n[proxy.backend_tls]\nmode = "{mode}"\n')
        need(not failed(answer := db.once("RELOAD", dbname="holdfast", proxy=proxy)), answer)
        for tls in False, True:
            sessions[proxy, tls] = db.connect(proxy=proxy, sslmode="require" if tls else "disable", application_name=f"{proxy} {tls}", **clerk)
            sessions[proxy, tls].execute("PREPARE asks AS SELECT ssl_is_used()")

    login = value(db.server(dbname="app", **clerk), "SELECT system_user")
    for _ in "before", "after":
        for (proxy, tls), session in sessions.items():
            row = session.execute(f"SELECT ssl, version, bits IN (128, 256), client_dn {OWN}").fetchall()
            assert row == [(True, "TLSv1.3", True, None) if tls else (False, None, None, None)], f"proxy {proxy}, TLS {tls}: its row is {row}"
            assert (answer := ask(session, "SELECT system_user")) == login, f"proxy {proxy}, TLS {tls}: system_user is {answer}"
            with socket_of(session) as connection:
                for prepare in False, True:
                    row = session.execute("SELECT host(inet_client_addr()), inet_client_port() WHERE %s", [True], prepare=prepare).fetchone()
                    assert row == connection.getsockname(), f"proxy {proxy}, TLS {tls}: its address is {row}"
            for sql in STORED:
                answer, must_answer = ask(session, sql), (proxy, tls) == (0, False) or (proxy, tls, sql) == (1, True, STORED[0])
                assert answer is tls or not must_answer and failed(answer) and answer.code == "0A000", f"proxy {proxy}, TLS {tls}: '{sql}' gave {answer}"
        listed = dict(db.connect().execute("SELECT application_name, ssl FROM pg_stat_activity JOIN pg_stat_ssl USING (pid) WHERE usename = 'clerk' AND application_name ~ '^[01] '"))
        assert listed == {f"{proxy} {tls}": tls for proxy, tls in sessions}, f"the auditor saw {listed}"
        send_signal(signal.SIGKILL, [pid for proxy in (0, 1) for pid in db.proxy_pids(proxy) if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()])


case(steps, replicas=0)
