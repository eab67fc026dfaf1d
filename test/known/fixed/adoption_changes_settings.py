"""An adoption keeps the settings that bear on answers, also those that no file names (deploy.md, Starting from an existing database).

Steps: a plain server has a short postgresql.conf, with no default_text_search_config or time zone, and runs with two settings on its command line.
It stores a row's to_tsvector, is stopped and is adopted. If that is refused and names those two, they go into agent.settings.
Expected: the same answers afterwards.
Before: the search found nothing, '01/02/2030' was another day, and transactions were read committed.
"""

import subprocess

from lib import HOLDFAST, SPARE_PORT, TRIAL, case, dial, pg_bin, value, wait_for

SETTINGS = {"datestyle": "ISO,DMY", "default_transaction_isolation": "serializable"}
QUESTION = """SELECT concat_ws(' ', count(*), '01/02/2030'::date, current_setting('transaction_isolation'), current_setting('timezone'))
  FROM notes WHERE words @@ plainto_tsquery('running dogs')"""


def steps(db):
    db.stop()
    data, config, log = db.shared / "plain", db.root / "adopt.toml", db.root / "adopt.log"
    db.pg("initdb", "-U", "postgres", "-D", data, "--no-sync", "-E", "UTF8", "--locale=C.UTF-8")
    (data / "postgresql.conf").write_text("max_connections = 100\n")
    arguments = " ".join(f"-c {name}={text}" for name, text in SETTINGS.items())
    db.pg("pg_ctl", "start", "-D", data, "-l", f"{data}.log", "-o", f"-p {SPARE_PORT} -k '' -c work_mem=5MB {arguments}")
    try:
        with dial(host="127.0.0.1", port=SPARE_PORT, user="postgres") as session:
            session.execute("ALTER ROLE postgres PASSWORD 'secret'; CREATE TABLE notes AS SELECT to_tsvector('the running dogs') AS words")
            before = value(session, QUESTION)
    finally:
        db.pg("pg_ctl", "stop", "-D", data)

    def serves():
        return subprocess.run([HOLDFAST, "status", "--config", config], capture_output=True).returncode == 0

    def adopt(settings):
        """Returns the answer, or None after a refusal."""
        text = TRIAL.format(secret="0" * 32, root=db.root, data=data, programs=pg_bin(), ports=range(SPARE_PORT + 2, SPARE_PORT + 6), mode="off", command='""')
        config.write_text(text.replace("settings = { ", "settings = { " + "".join(f'{name} = "{setting}", ' for name, setting in settings.items())))
        with log.open("w") as output, subprocess.Popen([HOLDFAST, "agent", "--config", config], stdout=output, stderr=output) as agent:
            try:
                wait_for(lambda: f"with {', '.join(SETTINGS)} on its" in log.read_text() or serves(), "the adoption neither opened nor was refused")
                if "on its command line" not in log.read_text():
                    with dial(host="127.0.0.1", port=SPARE_PORT + 2, user="postgres", password="secret") as session:
                        return value(session, QUESTION)
            finally:
                agent.terminate()
        return None

    after = adopt({}) or adopt(SETTINGS)
    assert after == before, f"the answer was {before}, and is {after} after the adoption"


case(steps)
