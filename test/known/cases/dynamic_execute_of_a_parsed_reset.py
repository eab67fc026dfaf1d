"""RESET ALL brings back the values of the startup packet, also when a DO block runs it by EXECUTE.

Steps: log in with work_mem and application_name. Parse "RESET ALL" as s, and run DO $$ BEGIN EXECUTE 'EXECUTE s'; END $$.
Expected: both are as at the login, or the statement is refused.
Today: the session has lost a value of its startup packet.
Cause: the proxy refuses EXECUTE of such a command only where the client's own text has it.
"""

from lib import case, failed, parse, query, SYNC, Wire


def steps(db):
    session = Wire(db.connect(options="-c work_mem=777", application_name="start"))
    session.ask(parse("RESET ALL", "s"), SYNC)
    if not failed(session.ask(query("DO $$ BEGIN EXECUTE 'EXECUTE s'; END $$"))):
        answer = session.ask(query("SELECT current_setting('work_mem') || ' ' || current_setting('application_name')"))
        assert answer == "777kB start", f"the settings are {answer!r}"


case(steps, direct=True)
