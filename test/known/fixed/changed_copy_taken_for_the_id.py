"""A replay gives a row only an id that its transaction has drawn, also where the client saw just a changed copy of it (P4, generated-values.md).

Steps: one statement inserts a row, copies its id into another table, and returns the copy. The column's type rounds the copy, or a trigger replaces it.
Fail over, commit. CONTROL=1 has no failover.
Expected: the first row has an id from its sequence, or 40001. A plain copy commits, and is the row's id.
Before the fix: COMMIT, and the first row had the copy's value for its id, which the sequence had given out long before.
Cause: the copy's type was not looked at, and a pattern missed some ways in which a trigger assigns or returns a row.
"""

import os

from lib import ask, case, failed, value

LAST = 16777220  # the next is no multiple of ten, and no real


def trigger(body):
    return f"""; CREATE FUNCTION @f() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r @b; BEGIN {body}; RETURN new; END $$;
        CREATE TRIGGER f BEFORE INSERT ON @b FOR EACH ROW EXECUTE FUNCTION @f()"""


# name: the type of the copy, and more setup. @ is a prefix.
FORMS = {
    "plain": ("bigint", ""),
    "text": ("text", ""),
    "rounded": ("numeric(12, -1)", ""),
    "real": ("real", ""),
    "commented": ("int", trigger("new.ref /* the default */ := 7")),
    "looped": ("int", trigger("FOR new.ref IN SELECT 7 LOOP END LOOP")),
    "returned": ("int", trigger("r.ref := 7; RETURN(r)")),
}
INSERT = "WITH x AS (INSERT INTO @a DEFAULT VALUES RETURNING id) INSERT INTO @b (ref) SELECT id FROM x RETURNING ref::int"


def steps(db):
    for name, (kind, more) in FORMS.items():
        db.setup(f"CREATE TABLE @a (id serial PRIMARY KEY); SELECT setval('@a_id_seq', {LAST}); CREATE TABLE @b (ref {kind}){more}".replace("@", name + "_"))
    sessions, shown, wrong = {name: db.connect() for name in FORMS}, {}, {}
    for name, session in sessions.items():
        session.execute("BEGIN")
        shown[name] = value(session, INSERT.replace("@", name + "_"))
    if not os.environ.get("CONTROL"):
        db.fail_over()
    for name, session in sessions.items():
        answer = ask(session, "COMMIT")
        stored = db.once(f"SELECT id FROM {name}_a")
        if name in ("plain", "text"):
            right = stored == shown[name]
        else:
            right = answer.code == "40001" and stored is None if failed(answer) else stored > LAST
        if not right:
            wrong[name] = answer, stored
    assert not wrong, f"the answers and the ids: {wrong}"


case(steps)
