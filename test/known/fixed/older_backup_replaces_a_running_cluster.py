"""`adopt --replace` says so if it cannot tell whether the source still runs (backups.md, Replacing the cluster).

Steps: take a base backup, and delete its list of the cluster's servers, which commit 18bf6ada did not write. Restore it beside the cluster, and say --replace.
Expected: the command is refused, or says that it cannot tell.
Before: it succeeded with no word, and the manual named no exception.
"""

from lib import PORT, Site, case, to_restore


def steps(db):
    db.stop()
    data = to_restore(db, Site(db, "real", archives=True).open().back_up(), "data")
    (data / "holdfast.servers").unlink(missing_ok=True)
    said = Site(db, "copy", PORT + 20, archives=True, data=data).command("adopt", "--replace").stdout
    assert "still answers" in said or "cannot tell" in said, f"the cluster still serves, and the command says: {said}"


case(steps, replicas=0)
