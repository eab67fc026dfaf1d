"""An ldapsearchfilter that PostgreSQL takes works as search_filter, or is refused when the configuration is checked.

Steps: set agent.logins.ldap.search_filter to uid=$username, run holdfast check, and log in. With CONTROL=1 it has parentheses.
Expected: the login succeeds, as it does with that filter in pg_hba.conf. Or the check names the key.
Before the fix: the check passes. Every login gets 57P03, which says that the LDAP server could not be reached.
Cause: OpenLDAP's library, which PostgreSQL uses, takes a filter with no outer parentheses, and go-ldap does not.
checker.ldap (internal/shared/config/logins.go) never compiles it, and search takes the failure for the server's.
"""

import os
import subprocess

from lib import HOLDFAST, PORT, SPARE_PORT, case, failed, need_program, within

FILTER = "(uid=$username)" if os.environ.get("CONTROL") else "uid=$username"


def reopen(db, more="", programs=None):
    """Stops the cluster, and starts it again with more lines in its configuration. Says whether it came up."""
    db.stop()
    config, listing = db.root / "settings.toml", db.dir / "cluster.json"
    config.write_text(config.read_text() + more)
    with (db.root / "up.log").open("w") as log:
        db.up = subprocess.Popen([HOLDFAST, "up", "--dir", db.dir, "--pg-bin", programs or db.programs, "--port", str(PORT),
                                  "--config", config, *db.flags[:2]], stdout=log, stderr=log)
    return within(25, lambda: listing.exists() or db.up.poll() is not None) and db.up.poll() is None and within(20, db.healthy)


def start_directory(db):
    """Runs OpenLDAP on SPARE_PORT."""
    need_program(["/usr/sbin/slapd", "-VV"], "slapd")
    folder = db.root / "ldap"
    folder.mkdir()
    (folder / "conf").write_text("include /etc/ldap/schema/core.schema\ninclude /etc/ldap/schema/cosine.schema\nmoduleload back_mdb\n"
                                 f"database mdb\nsuffix dc=example\ndirectory {folder}\n")
    subprocess.run(["/usr/sbin/slapadd", "-f", folder / "conf"], check=True, text=True, input=(
        "dn: dc=example\nobjectClass: domain\ndc: example\n\n"
        "dn: uid=ann,dc=example\nobjectClass: account\nobjectClass: simpleSecurityObject\nuid: ann\nou: staff\nuserPassword: secret\n"))
    slapd = subprocess.Popen(["/usr/sbin/slapd", "-f", folder / "conf", "-h", f"ldap://127.0.0.1:{SPARE_PORT}", "-d", "0"])
    db.cleanup.callback(slapd.wait)
    db.cleanup.callback(slapd.kill)


def use_directory(db, keys):
    db.setup("CREATE ROLE holdfast_ldap", "CREATE USER ann IN ROLE holdfast_ldap")
    (db.root / "hba").write_text("host all ann all ldap\nhost all all all scram-sha-256\n")
    return reopen(db, f'[proxy]\nhba_file = "{db.root}/hba"\n[agent.logins.ldap]\n{keys}\n')


def steps(db):
    start_directory(db)
    if not use_directory(db, f'urls = ["ldap://127.0.0.1:{SPARE_PORT}"]\nbase_dn = "dc=example"\nsearch_filter = "{FILTER}"'):
        assert "search_filter" in (db.root / "up.log").read_text(), "the cluster does not start, and does not name the key"
    elif failed(answer := db.once("SELECT current_user", user="ann", password="secret")):
        assert db.check_rejects("search_filter"), f"holdfast check passes, and the right password gets {answer}"
    else:
        assert failed(db.once("SELECT 1", user="ann", password="wrong")), "a wrong password is admitted"


case(steps, replicas=0)
