"""Reading built-in settings by a column's value works after a write that fires dynamic SQL.

Steps: one session inserts under a versioning trigger. It then reads current_setting(name) from pg_settings.
Expected: an answer, as directly.
Before: 55000 until the session connects again.
Cause: CheckUnnamed (internal/proxy/relay/custom/unasked.go) refuses every computed name.
"""

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE history (n int)",
             "CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE c text; BEGIN SELECT string_agg(quote_ident(attname), ',') INTO c FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0; "
             "EXECUTE 'INSERT INTO ' || TG_ARGV[0] || '(' || c || ') VALUES ($1.' || replace(c, ',', ',$1.') || ')' USING NEW; RETURN NEW; END$$",
             "CREATE TRIGGER version AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION keep('history')")
    got = {}
    for name, texts in {"trigger": ["INSERT INTO t VALUES (1)"]}.items():
        session = db.connect()
        for sql in texts:
            session.execute(sql)
        got[name] = ask(session, "SELECT current_setting(name) FROM pg_settings WHERE name IN ('work_mem', 'TimeZone')")
    assert not any(map(failed, got.values())), got


case(steps, direct=True, replicas=0)
