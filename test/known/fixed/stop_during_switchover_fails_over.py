"""SIGUSR2 or SIGTERM to the primary's agent must let a `holdfast switchover` that is waiting for a transaction go first.

Steps: a repeatable-read block has written. The switchover begins, the agent gets the signal, and the block commits 1.5 s later.
Expected: the block commits, another node serves, and the agent then restarts or stops.
"""
from lib import *


def steps(db):
    db.setup("CREATE TABLE t (i int)")
    for number in signal.SIGUSR2, signal.SIGTERM:
        wait_for(lambda: db.healthy() and db.could_switch_over(), "no standby could take over")
        node, session = db.primary(), db.connect()
        agent, log = db.nodes[node]["agent_pid"], db.dir / "logs" / f"{node}.log"
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (1)")
        earlier = len(log.read_text())
        command = background(db.holdfast, "switchover")
        wait_for(lambda: "beginning a switchover" in log.read_text()[earlier:], "no switchover began")
        os.kill(agent, number)
        time.sleep(1.5)
        answer = ask(session, "COMMIT")
        assert answer == "COMMIT", f"after {number.name} the commit got {answer}"
        result = command.result()
        if number == signal.SIGUSR2:
            assert result.returncode == 0, f"the restart cut the command short: {result.stderr}"
            assert within(60, lambda: "the agent has started" in log.read_text()[earlier:]), "the agent did not restart"
        else:  # a stop lets the command try for 5 s, and then hands over by itself
            assert "did not finish" not in result.stderr, f"the command gives a wrong reason: {result.stderr}"
            assert within(60, lambda: not Path(f"/proc/{agent}").exists()), "the agent did not stop"
        assert within(60, lambda: db.status().get("primary") not in (node, None, "")), "no other node became the primary"


case(steps)
