# A trial with its source's secret is not noticed if the backup lists no addresses

Status: fixed
Cases: `trial_without_addresses_takes_rows`, `trial_in_place_takes_the_archive`, `trial_inherits_nothing_until_told`

**Found by** the developers. The trial's subscription confirmed a row, and the real cluster went on without it.

**Cause**, by reading: only a cluster that archives writes `holdfast.archived.by`, and commit e453cbd never did. So [the check](trial-passes-for-a-restore.md) has nobody to ask.

**First fix.** Every node then wrote `holdfast.origin`, with the cluster's addresses and a digest of its machine id, host name and network namespace. A backup passes for a restore only if it has one of the addresses, on that host.
So a trial on an isolated network with the same addresses is noticed too. A backup with no such record counts as a trial. The operator overrules both by making the file empty.

**Turned down.** To ask for that step at every restore would stop each script that restores in place.

**Cost.** A restore on another host, in a new container, or of a backup by commit e453cbd takes that step, or its archive is refused and its subscriptions are disabled.

**What that left.** A trial on the stopped cluster's own host, with its secret and address, differs from a restore in nothing that an agent can see. Nor does one on a clone of that host with the same machine id and name.
A backup from before its cluster archived is kept out of that archive only while the cluster answers, or by another secret.

**Fix.** Nothing is guessed any more: [a copy is a trial until a command says otherwise](../founding-inherits-nothing.md).

**Tests.** The cases, and `TestACopyInheritsNothingWithoutAnOrder`.
