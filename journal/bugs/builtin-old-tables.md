# Tables of the built-in database from commit 3599dc4 kept two of its wrong answers

Status: fixed
Cases: `builtin_upgrade_rewrites_table`

**Found by** the developers: it is what [the fixes for new tables](builtin-wrong-answers.md) left.

**How it showed.** On data from that release, `DROP INDEX` removed a `UNIQUE` constraint, and a default of `'now'` gave each row a new time.

**Cause.** That release stored a constraint as a plain index, and a default as its text.

**Fix.** `store/upgrade.go` takes an old unique index for a constraint, [as far as its name allows](builtin-old-named-constraint.md). `upgrade.go` has a primary define anew, before its first barrier commits, each table with a default of `'now'`. That goes through the log, so all nodes get the same time.

**No fix is possible** for what was never stored. A checkpoint does not say when a table was made. So `'now'` is the time of the upgrade.
A check that names `'now'` stays as it was, since stored rows could break the fixed one.

**A first try** also fixed times without a zone. The tester of the cluster, a model, showed that this copied ordinary tables, and held a switchover for 18 s at 3.5 million rows. Such a time goes by the session's zone, as it did in that release.

**Cost.** A table with `'now'` is copied once, at that pace, in the first failover or start of the new release, and the old release cannot write to it afterwards.

**Tests.** `TestAnEarlierReleasesConstraintsOutlastDropIndex`, `TestAnEarlierReleasesTableIsNotCopiedForAFixedTime` and `TestAnEarlierReleasesDefaultOfNowBecomesOneTimeOnEveryNode`, on files that the release wrote.
