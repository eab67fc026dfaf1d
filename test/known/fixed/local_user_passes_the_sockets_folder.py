"""A `local` rule admits only those who can open the Unix socket, as in PostgreSQL (S2). This is known bug S1, which had no case.

Steps: a proxy has unix_socket_dir in a folder of mode 0700, and the rules `local all shop trust` and `host all shop all reject`. The user `nobody`, who cannot
enter that folder, connects to the TCP port from the address 127.104.102.4. With CONTROL=1 it connects from 127.104.102.5.
Expected: 28000. Before the fix: it is in as `shop`, with no password. docs/security.md admits this.
Cause: isLocal (internal/shared/login/balancer.go) knows the keeper's relay only by its source address, which any user may bind.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from lib import HOLDFAST, SPARE_PORT, case, failed, kill_family, need, send_signal, within

CLIENT = r"""
import socket, struct, sys
s = socket.create_connection(("127.0.0.1", int(sys.argv[1])), 10, (sys.argv[2], 0))
body = b"\0\3\0\0user\0shop\0database\0app\0\0"
s.sendall(struct.pack("!i", len(body) + 4) + body)
print("admitted" if s.recv(9) == b"R\0\0\0\x08\0\0\0\0" else "refused")
"""


def steps(db):
    db.setup("CREATE ROLE holdfast_trust", "CREATE USER shop IN ROLE holdfast_trust")
    for node in db.standbys() + [db.primary()]:
        config = db.dir / "conf" / f"{node}.toml"
        config.write_text(config.read_text() + '\n[agent.logins]\ntrust = ["local"]\n')
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (process / "cmdline").read_bytes().endswith(f"\0agent\0--config\0{config}\0".encode()):
                    send_signal(signal.SIGUSR2, [int(process.name)])
        time.sleep(1)
        need(within(20, db.healthy), "an agent did not come back")
    folder, rules, config = db.root / "run", db.root / "hba.conf", db.root / "proxy3.toml"
    folder.mkdir(0o700)
    rules.write_text("local all shop trust\nhost all shop all reject\nhost all all all md5\n")
    text = (db.dir / "conf" / f"{db.proxies[0]['name']}.toml").read_text()
    text = re.sub(r"(?m)^(listen|http) = .*\n|^name = 'proxy1'\n", "", text)
    config.write_text(text.replace("[proxy]\n", f'[proxy]\nname = "proxy3"\nlisten = "127.0.0.1:{SPARE_PORT}"\nhttp = ""\nhba_file = "{rules}"\nunix_socket_dir = "{folder}"\n'))
    proxy = subprocess.Popen([HOLDFAST, "proxy", "--config", config], stderr=subprocess.DEVNULL)
    db.cleanup.callback(kill_family, proxy)
    need(within(15, lambda: not failed(db.once("SELECT 1", host=str(folder), port=SPARE_PORT, user="shop", password=""))), "the socket admits nobody")

    source = "127.104.102.5" if os.environ.get("CONTROL") else "127.104.102.4"
    result = subprocess.run([sys.executable, "-c", CLIENT, str(SPARE_PORT), source], user="nobody", cwd="/", capture_output=True, text=True)
    assert "admitted" not in result.stdout, "the user nobody, who cannot open the socket, is in as shop by the local rule"


case(steps, before=lambda: need(os.geteuid() == 0, "it takes root, to become another user"))
