# A restored plain server shared a timeline with its old cluster

Status: fixed
Cases: `restored_server_shares_a_timeline`, `restored_server_hides_its_timeline`

**Found by** the tester of the operator's tools, a model. A cluster that was founded on it could never archive two files, and an older backup restored half of the rows.

**Cause.** The old cluster changed its primary after the plain restore, and both took the next timeline.

**Fix.** An adoption fetches its own timeline's history from the archive, and is refused if that forks elsewhere. It uses the `restore_command` in `agent.settings`, or else the one that recovered the database.

With neither it cannot look, so it asks for one. It does not if an agent has run on that timeline, or its history file counts as archived.

**Limit.** That is only for a database that comes from a Holdfast cluster.

**Test.** The cases. The finder's passed too, and accepted either a refusal or a sound archive.
