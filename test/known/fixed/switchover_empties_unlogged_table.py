"""An operator's switchover does not empty an unlogged table unasked (operations.md, Switchover).

Steps: ask for a switchover while a block that writes such a table is open, and commit it. Ask again with a used unlogged sequence,
with an emptied table, and with --empty-unlogged.
Expected: the first two are refused and change nothing, and the others succeed.
Before: each succeeded, and the row was gone.
"""

from lib import background, case, value, wait_for


def steps(db):
    db.setup('CREATE UNLOGGED TABLE "Cache" (n serial PRIMARY KEY)', "CREATE UNLOGGED SEQUENCE tickets")
    wait_for(db.could_switch_over, "the standbys are not ready")
    primary, writer = db.primary(), db.connect()

    def refused(result, name):
        assert result.returncode != 0 and name in result.stderr and "--empty-unlogged" in result.stderr, f"{name} did not stop it: {result}"
        assert db.primary() == primary, "the primary has changed"

    writer.execute('BEGIN; INSERT INTO "Cache" DEFAULT VALUES')
    switchover = background(db.holdfast, "switchover")
    wait_for(lambda: any("beginning a switchover" in log.read_text(errors="replace") for log in db.root.rglob("*.log")), "the switchover did not begin")
    writer.execute("COMMIT")
    refused(switchover.result(), '"Cache"')
    assert value(writer, 'SELECT count(*) FROM "Cache"') == 1, "the row is gone"

    writer.execute("""DELETE FROM "Cache"; SELECT nextval('tickets')""")
    refused(db.holdfast("switchover"), "tickets")

    for sql, flags in ("DROP SEQUENCE tickets", []), ('INSERT INTO "Cache" VALUES (2)', ["--empty-unlogged"]):
        db.setup(sql)
        wait_for(db.could_switch_over, "the standbys are not ready")
        result = db.holdfast("switchover", *flags)
        assert result.returncode == 0, f"after {sql}: {result.stderr}"


case(steps)
