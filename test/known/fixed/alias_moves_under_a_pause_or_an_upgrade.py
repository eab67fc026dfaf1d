"""A pause follows its alias, and no session goes on by a name that now leads elsewhere, however the proxy has learnt of that.

Steps: sessions are open to blue by its own name, and by the alias shop. PAUSE shop, point shop at green, RELOAD, and RESUME shop.
Then make blue itself an alias of green, and upgrade the proxy, which reads its file again.
Expected: a new session by shop waits for the RESUME, and writes to green. Each old session is ended once its name has moved, and not before.
Before the fix: the pause held nobody, and both old sessions went on writing to blue.
Cause: an alias was resolved at the login and forgotten, and the console did not resolve it at all.
"""

import signal

from lib import ask, background, case, failed, need, send_signal, wait_for, within

WRITE = "INSERT INTO t VALUES (1) RETURNING current_database()"


def steps(db):
    for name in "blue", "green":
        db.setup(f"CREATE DATABASE {name}")
        db.setup("CREATE TABLE t (id int)", dbname=name)
    config = db.dir / "conf" / f"{db.proxies[0]['name']}.toml"
    plain, console = config.read_text(), db.connect(dbname="holdfast")

    def set_aliases(text):
        config.write_text(plain.replace("[proxy]\n", f"[proxy]\naliases = {{ {text} }}\n"))

    def command(text):
        need(not failed(answer := ask(console, text)), f"{text} got {answer}")

    set_aliases('shop = "blue"')
    command("RELOAD")
    by_alias, by_name = db.connect(dbname="shop"), db.connect(dbname="blue")
    need(ask(by_alias, WRITE) == ask(by_name, WRITE) == "blue", "the alias does not work")
    command("PAUSE shop")
    set_aliases('shop = "green"')
    command("RELOAD")
    held = background(lambda: ask(db.connect(dbname="shop"), WRITE))
    assert not within(1, held.done), f"a write by the paused name got {held.result()}"
    command("RESUME shop")
    assert held.result(60) == "green", f"the held write got {held.result()}"
    assert failed(answer := ask(by_alias, WRITE)), f"the alias's old session wrote to {answer}"
    assert (answer := ask(by_name, WRITE)) == "blue", f"a session by the real name got {answer}"

    set_aliases('shop = "green", blue = "green"')
    old = db.worker_pids()
    send_signal(signal.SIGUSR2, old)
    wait_for(lambda: not set(old) & set(db.worker_pids()), "the upgrade does not end")
    assert failed(answer := ask(by_name, WRITE)), f"after the upgrade, an old session wrote to {answer}"
    assert (answer := db.once(WRITE, dbname="blue")) == "green", f"a new session got {answer}"


case(steps, replicas=0)
