"""holdfast check reports access rules with which the proxy will not start.

Steps: the proxy's hba_file has "local all all peer", as every pg_hba.conf of Debian does, and the proxy has a Unix
socket. Run holdfast check --offline, and then holdfast proxy --dry-run, as the packaged unit does before a start.
Expected: both accept the file, or both refuse it. With CONTROL=1 the line is "host all all all ident", and both refuse.
Before the fix: check says "ok ... warnings: 0", and the proxy refuses the method "peer".
Cause: only internal/proxy/settings.go calls Rules.CheckLocal.
"""
import os
import subprocess

from lib import HOLDFAST, PORT, case, give_credential, need

CONFIG = f"""
secret = "0123456789abcdef0123456789abcdef"
[proxy]
listen = "127.0.0.1:{PORT}"
http = ""
unix_socket_dir = "."
hba_file = "rules.conf"
[[node]]
name = "db1"
sql = "127.0.0.1:{PORT + 1}"
agent = "127.0.0.1:{PORT + 2}"
etcd_peer = "127.0.0.1:{PORT + 3}"
etcd_client = "127.0.0.1:{PORT + 4}"
"""


def accept(config, rules):
    (config.parent / "rules.conf").write_text(rules + "\nhost all all all scram-sha-256\n")
    return [subprocess.run([HOLDFAST, *command, "--config", config], capture_output=True).returncode == 0
            for command in (["check", "--offline"], ["proxy", "--dry-run"])]


def steps(db):
    db.stop()  # only its folders are used
    config = db.shared / "proxy.toml"
    config.write_text(CONFIG)
    give_credential(config)
    need(all(accept(config, "")), "sound rules are refused")
    check, proxy = accept(config, "host all all all ident" if os.environ.get("CONTROL") else "local all all peer")
    assert proxy or not check, "holdfast check passes a file with which the proxy refuses to start"


case(steps)
