"""A write that has read a relation by a computed name is not replayed, and one that has only inserted into such a table is (P1, P4).

Steps: functions copy a server's start from one of PostgreSQL's views or a count from a user's view of statistics, and insert a constant.
The primary dies before anything else commits, and the blocks commit.
Expected: the first two get 40001. The last commits.
Before: all commit, with what the new primary shows.
Versions: 15 and 18
"""

from lib import ask, case

FORMS = {
    "format('INSERT INTO readings SELECT min(backend_start)::text FROM %I', name)": ("pg_stat_activity", "40001"),
    "format('INSERT INTO readings SELECT calls::text FROM %I', 'my_' || name)": ("calls", "40001"),
    "format('INSERT INTO %I VALUES (1)', name)": ("readings", "COMMIT"),
}


def steps(db):
    db.setup("CREATE EXTENSION pg_stat_statements", "CREATE TABLE readings (v text)", "CREATE TABLE names (n int, name text)",
             "CREATE VIEW my_calls AS SELECT sum(calls) AS calls FROM pg_stat_statements")
    for n, (text, (name, _)) in enumerate(FORMS.items()):
        db.setup(f"CREATE FUNCTION keep{n}(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE {text}; END $$",
                 f"INSERT INTO names VALUES ({n}, '{name}')")
    blocks = [db.connect() for _ in FORMS]
    for n, block in enumerate(blocks):
        block.execute("BEGIN")
        block.execute(f"SELECT keep{n}(name) FROM names WHERE n = {n}")
    db.fail_over()
    got = [getattr(answer := ask(block, "COMMIT"), "code", answer) for block in blocks]
    assert got == [want for _, want in FORMS.values()], f"the commits got {got}"


case(steps, settings={"shared_preload_libraries": "pg_stat_statements"})
