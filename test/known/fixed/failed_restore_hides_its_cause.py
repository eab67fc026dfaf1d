"""A restore that fails must say why, in `holdfast status`, the agent's log or server.log.

Steps: a backup is adopted with a recovery_target_time that its archive does not reach. CONTROL=1 gives no target, and it opens.
Expected: PostgreSQL's "recovery ended before configured recovery target was reached" can be read somewhere.
"""
from lib import *


def steps(db):
    db.base_backup()
    db.stop()
    data, config, log = db.shared / "backup", db.root / "adopt.toml", db.root / "adopt.log"
    (data / "recovery.signal").touch()
    with (data / "postgresql.auto.conf").open("a") as file:
        file.write(f"restore_command = 'cp {db.shared}/%f %p'\n" + ("" if os.environ.get("CONTROL") else "recovery_target_time = '2999-01-01'\n"))
    config.write_text(TRIAL.format(secret="0" * 32, root=db.root, data=data, programs=pg_bin(), ports=range(SPARE_PORT + 2, SPARE_PORT + 6), mode="off", command='""'))

    def told():
        status = subprocess.run([HOLDFAST, "status", "--config", config], capture_output=True, text=True)
        logs = [log, *(db.root / "trial").glob("*.log")]
        return status.returncode == 0 or "recovery target" in status.stdout + "".join(path.read_text() for path in logs)

    with log.open("w") as output, subprocess.Popen([HOLDFAST, "agent", "--config", config], stdout=output, stderr=output) as agent:
        try:
            wait_for(lambda: "recovering the backup" in log.read_text(), "the recovery did not begin")
            assert within(60, told, 0.5), f"nothing gives the cause: {log.read_text().splitlines()[-2:]}"
        finally:
            agent.terminate()


case(steps, settings={"archive_mode": "on", "archive_command": ARCHIVE})
