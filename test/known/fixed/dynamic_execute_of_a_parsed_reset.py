"""Code that runs a prepared statement by EXECUTE does what PostgreSQL does, or gets 0A000 and does nothing.

Versions: 15 and 18
Steps: log in with work_mem and application_name, and change both. Prepare a command as s, and have a DO block, a function, a cursor or a
deferred trigger run EXECUTE s. The client then runs it by itself, and code lists and deallocates it.
Expected: the session is as the command leaves it, or as before after 0A000. A query runs. Text that is wholly computed may get 26000.
Before the fix: RESET ALL lost a value of the startup packet.
Cause: the proxy refused EXECUTE of such a command only where the client's own text had it (Bar in internal/proxy/relay/prepared/barred.go).
"""

from lib import *

SHOW = query("SELECT concat_ws(' ', current_setting('work_mem'), current_setting('application_name'), nullif(current_setting('app.x', true), ''))")
BEFORE, NULLED = "888kB later", "SELECT set_config('application_name', NULL, false)"
PLAIN = {"RESET ALL": "777kB start", "/* it */ reset application_name": "888kB start", "SET work_mem TO DEFAULT": "777kB later", "SET app.x = 1": "888kB later 1",
         "/* a query */ SELECT set_config('work_mem', '999', false)": "999kB later"}
COMMANDS = PLAIN | {"DO $$ BEGIN RESET ALL; END $$": "777kB start", "CALL forget()": "777kB start", NULLED: "888kB start", "PREPARE s AS " + NULLED: "888kB start"}
DO = "DO $$ BEGIN EXECUTE 'EXECUTE s'; END $$"
LIST = "SELECT listed()"  # which leaves the backend with the session's statements
WAYS = [[query(DO)], [parse(DO), bind(), execute(), SYNC], [query(f"BEGIN; INSERT INTO t VALUES (1); {DO}; COMMIT")], [query("SELECT run_s()")], [query("SELECT in_sql()")],
        [query(f"BEGIN; {LIST}; SELECT run(text) FROM texts; COMMIT")],
        [query(f"BEGIN; DECLARE c CURSOR FOR SELECT run(text) FROM texts; {LIST}; FETCH c; COMMIT")],
        [query(f"BEGIN; INSERT INTO late SELECT * FROM texts; {LIST}; COMMIT")]]


def prepared(db, command):
    session = Wire(db.connect(options="-c work_mem=777", application_name="start"))
    session.ask(query("SET work_mem = 888; SET application_name = later"))
    assert not failed(session.ask(query(command)) if command.startswith("PREPARE") else session.ask(parse(command, "s"), SYNC))
    return session


def steps(db):
    db.setup("CREATE TABLE t (n int); CREATE TABLE texts AS SELECT 'EXECUTE s' AS text; CREATE TABLE late (text text)",
             "CREATE PROCEDURE forget() LANGUAGE plpgsql AS $$ BEGIN RESET ALL; END $$",
             "CREATE FUNCTION listed() RETURNS text LANGUAGE sql AS $$ SELECT statement FROM pg_prepared_statements WHERE name = 's' $$",
             "CREATE FUNCTION run_s() RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('EXECUTE %I', 's'); RETURN 1; END $$",
             "CREATE FUNCTION in_sql() RETURNS int LANGUAGE sql AS $$ EXECUTE s; SELECT 1 $$",
             "CREATE FUNCTION run(text text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE text; RETURN 1; END $$",
             "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.text; RETURN NULL; END $$",
             "CREATE CONSTRAINT TRIGGER fire AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION fire()")
    for command, expected in COMMANDS.items():
        for way in WAYS:
            session = prepared(db, command)
            answer = session.ask(*way)
            session.ask(query("ROLLBACK"))
            computed = b"texts" in way[0]
            assert not failed(answer) or answer.code == "0A000" and "999" not in command or computed and answer.code == "26000", f"{command} by {way} got {answer!r}"
            assert (settings := session.ask(SHOW)) == (BEFORE if failed(answer) else expected), f"after {command} by {way} the settings are {settings!r}"
            if command in PLAIN:  # the code may have pinned the session, in which no code can reset such a setting
                assert not failed(answer := session.ask(bind("s"), execute(), SYNC)), f"{command} got {answer!r} by itself, after {way}"
                assert (settings := session.ask(SHOW)) == expected, f"after {way}, and {command} by itself, the settings are {settings!r}"
            session.send(message(b"X", b""))

    session = prepared(db, "SET work_mem = 999")
    session.ask(query(DO))
    assert (text := session.ask(query(LIST))) == "SET work_mem = 999", f"it is listed as {text!r}"
    session.ask(query(DO))
    assert not failed(answer := session.ask(query("EXECUTE s"))), f"the client's own EXECUTE got {answer!r}"
    assert not failed(answer := session.ask(query("DO $$ BEGIN DEALLOCATE s; END $$"))), f"DEALLOCATE got {answer!r}"
    assert (answer := session.ask(bind("s"), execute(), SYNC))[:5] == "26000", f"once it is deallocated, it got {answer!r}"

    session = prepared(db, "COMMIT")
    session.ask(query("BEGIN; INSERT INTO t VALUES (2)"))
    answer = session.ask(query(DO))
    session.ask(query("ROLLBACK"))
    rows = db.once("SELECT count(*) FROM t WHERE n = 2")
    assert rows == 0 if answer[:5] == "0A000" else not failed(answer) and rows == 1, f"COMMIT got {answer!r}, and {rows} rows are stored"


case(steps, direct=True)
