# Nodes on one host wrote to the same tablespace

Status: fixed
Cases: none; a lead from reading the code

**Found by** a tester, a model, who feared that a rebuild would delete the primary's files. It took no rebuild: under `holdfast up`, a standby that replayed a `VACUUM` late cut off the primary's file, and 10,000 rows were gone.

**Cause.** A tablespace's location is in the log, so every server on a host uses the same directory.

**Fix.** Agents report their kernel and mount namespace. If two are the same, proxies refuse `CREATE TABLESPACE` with 0A000. A rebuild also [touches no directory](tablespace-disk-forgets.md) that its source sees.

**Turned down.** Giving a standby another directory afterwards is a race with its replay.

**Left.** Direct connections and separate hosts have [a fix of their own](tablespace-shared-directly.md).

**Cost.** No tablespaces under `holdfast up` with standbys.

**Test.** `TestNodesOnOneHostGetNoTablespace` in `test/protocol`.
