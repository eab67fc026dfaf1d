"""What a statement has left stays with its session, also if the function that left it is changed and changed back while the statement runs.

Steps: f reads a locked table, calls g, and reads another. A block calls f. During the first wait g is replaced by one that leaves
something and returns 7. During the second it is put back. The DDL comes through a proxy, or directly.
In the last forms g is not put back, but f is replaced by one that no longer calls it.
Expected: a session that has got 7 has what g left, and no other session has it.
Before: it got 7 and lacked it, since only the newest catalog was compared with the first analysis.
"""

from lib import *

G = "CREATE OR REPLACE FUNCTION g@() RETURNS int LANGUAGE plpgsql AS $$BEGIN {}; END$$"
F = "CREATE OR REPLACE FUNCTION f@() RETURNS int LANGUAGE plpgsql AS $$DECLARE r int; BEGIN PERFORM FROM one; r := {}; PERFORM FROM two; RETURN r; END$$"
FORMS = [  # what g does, and whether a session has that
    ("PERFORM set_config('work_mem', '777', false)", "current_setting('work_mem') = '777kB'"),
    ("PERFORM set_config('app.x@', 'y', false)", "current_setting('app.x@', true) IS NOT DISTINCT FROM 'y'"),
    ("PERFORM pg_advisory_lock(@)", "pg_advisory_unlock(@)"),
    ("CREATE TEMP TABLE mine@ ()", "to_regclass('mine@') IS NOT NULL"),
]


def meet(db, number, migration, first, second, has):
    def named(sql):
        return sql.replace("@", str(number))

    db.setup(named(G.format("RETURN 1")), named(F.format("g@()")))
    session, watcher = Wire(db.connect()), db.server()
    session.ask(query(named("SELECT f@()")))
    holders = {table: db.server() for table in ("one", "two")}
    for table, holder in holders.items():
        holder.execute(f"BEGIN; LOCK {table}")
    call = background(session.ask, query(named("BEGIN; SELECT f@(); COMMIT")))
    for table, changes in ("one", first), ("two", second):
        wait_for(lambda: value(watcher, f"SELECT count(*) FROM pg_locks WHERE relation = '{table}'::regclass AND NOT granted"), f"f does not wait for {table}")
        for change in changes:
            migration.execute(named(change))
        holders[table].execute("ROLLBACK")
    answer, sql = call.result(), named(f"SELECT ({has})::text")
    others, own = db.strangers(sql), session.ask(query(sql))
    assert answer == "7" and own == "true" and others == {"false"}, f"after {first} and {second} it got {answer} and has {own}; other sessions have {others}"
    for connection in watcher, *holders.values():
        connection.close()


def steps(db):
    db.setup("CREATE TABLE one (); CREATE TABLE two ()")
    forms = [([G.format(leaves + "; RETURN 7")], [G.format("RETURN 1")], has) for leaves, has in FORMS]
    (setter,), _, has = forms[1]
    forms += [([setter], [F.format("1")], has), ([F.format("1"), setter], [], has), ([F.format("1") + "; " + setter], [], has)]
    for way, migration in enumerate((db.connect(proxy=1), db.server())):
        for number, form in enumerate(forms):
            meet(db, 100 * way + number, migration, *form)


case(steps, direct=True)
