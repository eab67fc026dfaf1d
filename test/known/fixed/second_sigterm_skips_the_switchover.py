"""One request to stop often arrives twice, and the primary must still switch over. So it must if SIGUSR2 follows.

Steps: a repeatable-read block has written, and commits 1.5 s later. Meanwhile the primary's agent gets SIGTERM, and 50 ms later SIGTERM
again. Then the same with SIGUSR2 as the second signal. CONTROL=1 leaves the second signals out.
Expected: the blocks commit, since the primary switches over before it stops.
"""
from lib import *


def steps(db):
    db.setup("CREATE TABLE t (i int)")
    answers = {}
    for second in signal.SIGTERM, signal.SIGUSR2:
        wait_for(lambda: db.healthy() and db.could_switch_over(), "no standby could take over")
        node = db.primary()
        agent = next(n["agent_pid"] for n in json.loads((db.dir / "cluster.json").read_text())["nodes"] if n["name"] == node)
        session = db.connect()
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (1)")
        os.kill(agent, signal.SIGTERM)
        time.sleep(0.05)
        if not os.environ.get("CONTROL"):
            os.kill(agent, second)
        time.sleep(1.5)
        answers[second.name] = ask(session, "COMMIT")
        wait_for(lambda: not Path(f"/proc/{agent}").exists(), "the agent did not stop")
    assert set(answers.values()) == {"COMMIT"}, f"by the second signal, the commit got {answers}"


case(steps)
