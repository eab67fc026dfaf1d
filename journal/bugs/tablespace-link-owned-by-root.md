# An agent that ran as root made a tablespace's link root's

Status: fixed
Cases: none

A lead of the testers, who are models.

**How it showed.** By that lead, `pgbackrest restore --delta` fails at the link when it runs as the server's user. Only the link's owner was reproduced.

**Cause.** A rebuild gave every file and directory that it made to the server's user, but no link.

**Fix.** It gives links too, also in the copy that it keeps of an old database.

**Test.** `TestATablespacesLinkBelongsToTheServersUser` in `internal/agent/postgres`.
