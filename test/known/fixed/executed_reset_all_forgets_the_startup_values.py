"""SQL's EXECUTE of a command that Parse has prepared does what PostgreSQL does, or is refused and does nothing.

Versions: 15 and 18
Steps: log in with work_mem and application_name, and change both. Parse a command as s, and run EXECUTE s in several ways.
Expected: the settings are as the command leaves them, or it gets 0A000 and they are as before. A plain SET runs.
"""

from lib import *

SHOW = query("SELECT current_setting('work_mem') || ' ' || current_setting('application_name')")
COMMANDS = {"RESET ALL": "777kB start", "RESET work_mem": "777kB later", "SET application_name TO DEFAULT": "888kB start", "EXECUTE inner_reset": "777kB start",
            "SET work_mem = 999": "999kB later"}
WAYS = [[query("EXECUTE s")], [query("SELECT 1; EXECUTE s")], [parse("EXECUTE s"), bind(), execute(), SYNC], [query("BEGIN; EXECUTE s; COMMIT")]]


def steps(db):
    for command, expected in COMMANDS.items():
        for way in WAYS:
            session = Wire(db.connect(options="-c work_mem=777", application_name="start"))
            session.ask(query("SET work_mem = 888; SET application_name = later"))
            answer = session.ask(parse("RESET ALL", "inner_reset"), parse(command, "s"), SYNC)
            if not failed(answer):
                answer = session.ask(*way)
            session.ask(query("ROLLBACK"))
            assert not failed(answer) or answer.code == "0A000" and "999" not in command, f"{command} by {way} got {answer!r}"
            settings = session.ask(SHOW)
            assert settings == ("888kB later" if failed(answer) else expected), f"after {command} by {way} the settings are {settings!r}"


case(steps, direct=True)
