"""A replay never gives a new row the UUID of an older one (P4).

Steps: insert a row with an unseen default UUID, run a query that shows only an OLDER row's UUID, fail over, commit. CONTROL=1 has no failover.
Expected: the two rows have different UUIDs, or 40001.
Before: COMMIT, and both rows have the same UUID.
Cause: readback.go takes the shown row for the new one. A set-returning target can drop the new row; a view can rename the key that
an UPDATE sets; a trigger can change the key; the same text can mean another value after SET TimeZone.
"""

import os
import time

from lib import ask, case, failed

# name: setup, the block, what another session commits, a check. @ is a prefix.
T = "CREATE TABLE @t (id serial PRIMARY KEY, u uuid DEFAULT gen_random_uuid(), name text, tags text[] DEFAULT '{}', at timestamptz);"
DISTINCT = "SELECT count(DISTINCT u) = 2 FROM @t"
NEW = "INSERT INTO @t (name) VALUES ('a') RETURNING id"
FORMS = {
    "unnest": (T + "INSERT INTO @t (name, tags) VALUES ('a', '{x}')", [NEW, "SELECT u, unnest(tags) FROM @t WHERE name = 'a'"], None, DISTINCT),
    "view": (T + "INSERT INTO @t (name) VALUES ('a'); CREATE VIEW @v AS SELECT id k FROM @t",
             [NEW, "UPDATE @v SET k = 3 WHERE k = 2", "UPDATE @v SET k = 2 WHERE k = 1", "SELECT u FROM @t WHERE id = 2"], None, DISTINCT),
    "trigger": (T + """INSERT INTO @t (name) VALUES ('a'); CREATE FUNCTION @f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.id = old.id + 1; RETURN new; END';
                CREATE TRIGGER m BEFORE UPDATE ON @t FOR EACH ROW EXECUTE FUNCTION @f()""",
                [NEW, "UPDATE @t SET name = 'b' WHERE id = 2", "UPDATE @t SET name = 'c' WHERE id = 1", "SELECT u FROM @t WHERE id = 2"], None, DISTINCT),
    "zone": (T + "INSERT INTO @t (at) VALUES ('2020-01-01 00:00+09')", ["INSERT INTO @t (at) VALUES ('2020-01-01') RETURNING id",
             "SET LOCAL timezone = 'Asia/Tokyo'", "SELECT u FROM @t WHERE at = '2020-01-01'"], None, DISTINCT),
}


def steps(db):
    sessions, wrong = {}, []
    for name, (setup, *_) in FORMS.items():
        db.setup(setup.replace("@", name + "_"))
    time.sleep(1)
    for name, (_, block, other, _) in FORMS.items():
        sessions[name] = db.connect()
        for sql in ["BEGIN", *block]:
            sessions[name].execute(sql.replace("@", name + "_"))
        if other:
            db.setup(other.replace("@", name + "_"))
    if not os.environ.get("CONTROL"):
        db.fail_over()
    for name, (*_, check) in FORMS.items():
        answer = ask(sessions[name], "COMMIT")
        print(name, answer)
        if not failed(answer) and db.once(check.replace("@", name + "_")) is not True:
            wrong.append(name)
    assert not wrong, f"committed with wrong data: {wrong}"


case(steps)
