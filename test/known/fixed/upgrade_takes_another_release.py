"""SIGUSR2 must be refused if the new agent could not carry on with the running server, or could not start it again.

Steps: the primary's file gets another major release, engine or directory, or a malformed agent.hba. Each time the agent gets SIGUSR2.
Expected: "restart refused" with the reason. `holdfast check` finds the rule too, and sound rules are taken.
"""
import re

from lib import *


def steps(db):
    need(pg_version("PG_BIN_OLD") != pg_version(), "set PG_BIN_OLD to another major release")
    node = db.primary()
    config, log = db.dir / "conf" / f"{node}.toml", db.dir / "logs" / f"{node}.log"
    sound = config.read_text()

    def restart(key, text):
        """Returns the log's verdict."""
        head, _, rest = sound.partition("[agent]\n")
        own, bracket, others = rest.partition("\n[")
        config.write_text(f"{head}[agent]\n{key} = {json.dumps(text)}\n" + re.sub(rf"(?m)^{key} = .*$", "", own) + bracket + others)
        earlier, verdict = len(log.read_text()), re.compile(".*(restart refused|the agent has started).*\n")
        os.kill(db.nodes[node]["agent_pid"], signal.SIGUSR2)
        wait_for(lambda: verdict.search(log.read_text(), earlier), "the agent neither restarted nor refused to")
        return verdict.search(log.read_text(), earlier)[0]

    def check():
        return subprocess.run([HOLDFAST, "check", "--offline", "--config", config], capture_output=True, text=True)

    for key, text, reason in [
        ("pg_bin", str(pg_bin("PG_BIN_OLD")), "was made by PostgreSQL"),
        ("engine", "builtin", "engine"),
        ("data_dir", str(db.root / "other"), "agent.data_dir has changed"),
        ("dir", str(db.root / "other"), "dir has changed"),
        ("hba", ["hostssl all a all cert", "host all all 10.0.0.0/8 rejct"], "agent.hba, line 2: invalid authentication method"),
    ]:
        verdict = restart(key, text)
        if "restart refused" not in verdict:  # a server that its agent has lost would outlive the cluster
            db.crash(node)
        assert "restart refused" in verdict and reason in verdict, f"with another {key}: {verdict}"
    assert "agent.hba, line 2" in check().stdout, "holdfast check passes the rule"
    verdict = restart("hba", ["hostssl all a all cert", "host all @names all reject", "host all b example.invalid reject"])
    assert "the agent has started" in verdict and check().returncode == 0, f"with sound rules: {verdict}{check().stdout}"


case(steps)
