"""A procedure that commits and splices a name can be called by dblink, in another database and through a proxy.

Steps: call one that way.
Expected: it succeeds, as directly.
Before: it got 57P03 after 9.5 s.
Cause: its free text may turn synchronous_commit off, so it waited for the caller, which sends rows elsewhere. Such turns spanned the cluster.
"""

from lib import case, failed


def steps(db):
    login = db.login()
    db.setup("CREATE DATABASE r", "CREATE EXTENSION dblink")
    db.setup("CREATE TABLE t (n int)", "CREATE PROCEDURE purge(tab text) LANGUAGE plpgsql AS $$BEGIN EXECUTE 'DELETE FROM ' || tab; COMMIT; END$$", dbname="r")
    there = f"host=127.0.0.1 port={login['port']} dbname=r sslmode=disable user={login['user']} password={login['password']}"
    answer = db.once(f"SELECT dblink_exec('{there}', 'CALL purge(''t'')')")
    assert not failed(answer), answer


case(steps, direct=True)
