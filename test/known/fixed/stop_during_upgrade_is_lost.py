"""A primary's agent that gets SIGTERM just after SIGUSR2 must switch over, and stop with its server.

Steps: a repeatable-read block has written, and commits once the switchover has begun. SIGTERM comes while the new binary tries the file.
Then the same with SIGTERM as soon as the new agent has started.
"""
from lib import *


def while_tried(config, log, agent):
    """A pipe in the file's place holds the dry run."""
    kept = config.rename(config.with_suffix(".kept"))
    os.mkfifo(config, 0o600)
    os.kill(agent, signal.SIGUSR2)
    with config.open("wb", buffering=0) as pipe, contextlib.suppress(BrokenPipeError):
        kept.rename(config)
        os.kill(agent, signal.SIGTERM)
        time.sleep(0.5)
        pipe.write(config.read_bytes())


def once_started(config, log, agent):
    starts, deadline = log.read_text().count("the agent has started"), time.monotonic() + PATIENCE
    os.kill(agent, signal.SIGUSR2)
    while log.read_text().count("the agent has started") == starts:
        need(time.monotonic() < deadline, "the agent did not start again")
        time.sleep(0.002)
    os.kill(agent, signal.SIGTERM)


def steps(db):
    db.setup("CREATE TABLE t (i int)")
    for signals in while_tried, once_started:
        wait_for(lambda: db.healthy() and db.could_switch_over(), "no standby could take over")
        node = db.primary()
        agent = next(n["agent_pid"] for n in json.loads((db.dir / "cluster.json").read_text())["nodes"] if n["name"] == node)
        server, session, log = db.postmaster(node), db.connect(), db.dir / "logs" / f"{node}.log"
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (1)")
        wait_for(lambda: any('"proxy1"' in path.read_text() for path in (db.dir / node).glob("proxies.json")), "the agent has not noted the proxy's backend")
        earlier = len(log.read_text())
        signals(db.dir / "conf" / f"{node}.toml", log, agent)
        assert within(30, lambda: "beginning a switchover" in log.read_text()[earlier:]), f"{signals.__name__}: no switchover began"
        answer = ask(session, "COMMIT")
        assert answer == "COMMIT", f"{signals.__name__}: the commit got {answer}"
        assert within(60, lambda: not Path(f"/proc/{agent}").exists()), f"{signals.__name__}: the agent still runs"
        assert within(30, lambda: not Path(f"/proc/{server}").exists()), f"{signals.__name__}: the server still runs"


case(steps)
