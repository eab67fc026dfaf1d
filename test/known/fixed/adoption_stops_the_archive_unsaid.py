"""An adoption keeps the settings of a file outside the data directory, the archive among them (adopting.md, What changes).

Steps: a plain server has its settings elsewhere, as on Debian. Adopt a copy, then the original, and switch the WAL segment.
Expected: the copy is refused for want of an order. The original has the same settings, and the segment is archived.
Before: archive_mode was off and the library was not loaded, and nothing said so.
"""

from lib import PATIENCE, Site, case, dial, shell, value, wait_for, within

SETTINGS = "SELECT array_agg(setting ORDER BY name) FROM pg_settings WHERE name IN ('archive_mode', 'archive_command', 'shared_preload_libraries', 'work_mem')"


def steps(db):
    db.stop()
    data = db.shared / "old"
    db.pg("initdb", "-U", "postgres", "--no-sync", "--wal-segsize=1", data)
    (data / "postgresql.conf").unlink()
    with db.plain_server(data, "archive_mode = on", f"archive_command = 'test ! -f {db.shared}/%f && cp %p {db.shared}/%f'",
                         "shared_preload_libraries = pg_stat_statements", "work_mem = 7MB") as login:
        with dial(**login) as session:
            session.execute("ALTER ROLE postgres PASSWORD 'secret'")
            session.execute("CREATE DATABASE app")
            before = value(session, SETTINGS)
        db.pg("pg_ctl", "stop", "-D", data)

    shell(f"cp -a {data} {data}.copy")
    copy = Site(db, "copy", data=f"{data}.copy", agent="adopt = true")
    copy.start("db1")
    wait_for(lambda: "would spoil" in (copy.dir / "db1.log").read_text() or copy.command("ready").returncode == 0, "the copy neither opened nor was refused")
    assert copy.command("ready").returncode, "a copy has opened with the original's archive"
    copy.stop()

    site = Site(db, "site", data=data, agent="adopt = true").open()
    assert site.ask(SETTINGS) == before, f"the settings were {before}, and are {site.ask(SETTINGS)}"
    site.setup("CREATE TABLE t ()")
    segment = db.shared / site.ask("SELECT pg_walfile_name(pg_switch_wal() - 1)")
    assert within(PATIENCE, segment.exists), "the cluster does not archive"
    wait_for(lambda: "archive" not in site.command("check").stdout, "the archive refuses a file")


case(steps, replicas=0)
