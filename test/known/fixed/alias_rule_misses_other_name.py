"""An access rule that names an aliased database matches whichever of its names the client uses (S15, docs/configuration.md).

Steps: `shop` is an alias of `app`. The rules reject the role `intern` in `shop`, and admit everybody else everywhere.
The intern asks for the database by its real name. With CONTROL=1 the rule has the real name, and the intern asks by the alias.
Expected: 28000 under either name, or the proxy refuses such rules.
Before the fix: the intern is refused as `shop`, and gets into the same database as `app`.
Cause: chooseRule (internal/shared/login/accept.go) gives the rules only the alias that this client has typed. So a rule with an alias in it,
be it reject, hostssl or cert, does nothing against a client that types the real name or a second alias.
"""

import os
import signal
from pathlib import Path

from lib import case, failed, need, send_signal, within


def steps(db):
    named, asked = ("app", "shop") if os.environ.get("CONTROL") else ("shop", "app")
    intern = db.role("intern")
    db.setup("CREATE TABLE orders AS SELECT 'order 1' AS line", "GRANT SELECT ON orders TO PUBLIC")
    rules, config = db.root / "hba.conf", db.dir / "conf" / f"{db.proxies[0]['name']}.toml"
    rules.write_text(f"host {named} intern all reject\nhost all all all scram-sha-256\n")
    need("[proxy]\n" in config.read_text(), "the configuration has no [proxy] table")
    config.write_text(config.read_text().replace("[proxy]\n", f'[proxy]\nhba_file = "{rules}"\naliases = {{ shop = "app" }}\n'))
    send_signal(signal.SIGHUP, [pid for pid in db.proxy_pids() if b"HOLDFAST_WORKER=" not in Path(f"/proc/{pid}/environ").read_bytes()])
    if not within(5, lambda: db.once("SELECT current_database()", dbname="shop") == "app"):
        need(named == "shop" and "shop" in (db.dir / "logs" / f"{db.proxies[0]['name']}.log").read_text(), "the alias did not come into force")
        return  # the reload was refused, with the alias named
    need("rejects" in db.once("SELECT line FROM orders", dbname=named, **intern), "the rule did not come into force")

    answer = db.once("SELECT line FROM orders", dbname=asked, **intern)
    assert failed(answer), f"a role that the rules reject in {named} got into that database as {asked}, and read {answer!r}"


case(steps)
