"""Once an alias leads to another database, no session that came by it writes to the former one (docs/configuration.md, proxy.aliases; T8).

Steps: a session by the alias shop, which leads to blue, has a temporary table. The proxy is upgraded by SIGUSR2, so that session stays in the old worker.
Then cut over: PAUSE, point shop at green, RELOAD and RESUME. The session writes. With CONTROL=1 there is no upgrade.
With BY=signal the alias is moved by the upgrade itself.
Expected: the write gets an error or goes to green. Or the RELOAD is refused, and all writes go to blue.
Before the fix: every command succeeds, and the session goes on writing to blue, for up to proxy.upgrade_timeout (24 h), while new ones write to green.
Cause: followAliases (internal/proxy/relay/operate.go) goes by its own process's settings, and an old worker never learns of newer ones.
"""

import os
import signal
import time

from lib import ask, case, failed, need, send_signal, wait_for

WRITE = "INSERT INTO t VALUES (1) RETURNING current_database()"


def steps(db):
    for name in "blue", "green":
        db.setup(f"CREATE DATABASE {name}")
        db.setup("CREATE TABLE t (id int)", dbname=name)
    config = db.dir / "conf" / f"{db.proxies[0]['name']}.toml"
    plain, by_signal = config.read_text(), os.environ.get("BY") == "signal"

    def point_at(name):
        config.write_text(plain.replace("[proxy]\n", f'[proxy]\naliases = {{ shop = "{name}" }}\n'))

    def command(text):
        return not failed(db.once(text, dbname="holdfast"))

    point_at("blue")
    need(command("RELOAD"), "RELOAD failed")
    session = db.connect(dbname="shop")
    need(ask(session, "CREATE TEMP TABLE scratch AS SELECT 1 n") == "SELECT 1" and ask(session, WRITE) == "blue", "the alias does not work")
    if by_signal:
        point_at("green")
    if not os.environ.get("CONTROL"):
        old = db.worker_pids()
        send_signal(signal.SIGUSR2, old)
        wait_for(lambda: set(db.worker_pids()) - set(old), "there is no new worker")
        time.sleep(5)
    if not by_signal:
        need(command("PAUSE"), "PAUSE failed")
        point_at("green")
        command("RELOAD")
        need(command("RESUME"), "RESUME failed")
    time.sleep(2)
    new, place = db.once(WRITE, dbname="shop"), ask(session, WRITE)
    need(not failed(new), new)
    assert failed(place) or place == new, f"after the cutover, a new session by shop wrote to {new}, and an old one to {place}"


case(steps, replicas=0)
