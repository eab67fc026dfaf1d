"""A major upgrade leaves no subscription that confirms changes and stores none (major-upgrade.md).

Steps: a cluster on PostgreSQL 15 has a subscription. Rehearse an upgrade, run it, and run it with --accept.
Expected: the first two are refused and name it. After the third it is gone, and the publisher still has its slot with the unread row.
Before: the subscription was kept without its tables, and nothing said so.
"""

from lib import SPARE_PORT, Site, case, dial, pg_bin, value, wait_for


def steps(db):
    def is_refused(*flags):
        result = site.command("pg-upgrade", "--new-bin", pg_bin(), *flags)
        return result.returncode and '--accept "orders_feed"' in result.stdout

    db.stop()
    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t; INSERT INTO t VALUES (1)")
        site = Site(db, "site", programs=pg_bin("PG_BIN_OLD")).open()
        site.setup("CREATE TABLE t (id int PRIMARY KEY)")
        site.setup(f"CREATE SUBSCRIPTION orders_feed CONNECTION 'host=127.0.0.1 port={SPARE_PORT} user=postgres dbname=postgres' PUBLICATION p")
        wait_for(lambda: site.ask("SELECT srsubstate::text FROM pg_subscription_rel") == "r", "the subscription did not begin")
        assert is_refused("--rehearse"), "the rehearsal does not name the subscription"
        site.stop()
        publisher.execute("INSERT INTO t VALUES (2)")
        end = value(publisher, "SELECT pg_current_wal_lsn()")
        assert is_refused(), "the upgrade does not name the subscription"

        site.upgrade("--accept", "orders_feed")
        assert site.open().ask("SELECT count(*) FROM pg_subscription") == 0, "a subscription is left that has no tables"
        assert site.ask("SELECT array_agg(id) FROM t") == [1], "the table has lost its row"
        assert value(publisher, f"SELECT confirmed_flush_lsn < '{end}' FROM pg_replication_slots WHERE slot_name = 'orders_feed'"), "the unread row is gone"


case(steps, replicas=0)
