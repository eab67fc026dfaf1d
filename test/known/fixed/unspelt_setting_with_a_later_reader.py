"""A session keeps a custom setting that SQL from a table has made, or gets an error.

Steps: a function runs a SET that it finds in a row. Only afterwards is the setting's first reader created. The session calls that.
Expected: the value, as directly.
Before: NULL or ''.
Versions: 15 and 18
"""

import time

from lib import case, refused


def steps(db):
    db.setup("CREATE TABLE jobs AS SELECT 'SET app.batch = seven' AS command",
             "CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT 1; ' || command; END $$")
    session = db.connect()
    session.execute("SELECT run(command) FROM jobs")
    db.setup("CREATE VIEW batch AS SELECT current_setting('app.batch', true)")
    time.sleep(1)
    got = db.everywhere(session, "TABLE batch")
    assert all(answer == "seven" or refused(answer) for answer in got), f"in place of seven it got {got}"


case(steps, direct=True)
