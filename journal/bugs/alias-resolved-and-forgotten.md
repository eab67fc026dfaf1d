# An alias was resolved at the login, and forgotten

Status: fixed
Cases: `alias_rule_misses_other_name`, `moved_alias_splits_writes`, `pause_misses_an_alias`, `alias_moves_under_a_pause_or_an_upgrade`, `moved_alias_misses_the_old_worker`

**Found by** testers (models). A rule that rejected a role in an alias let it in by the real name. After a cutover, old sessions wrote to the old database and new ones to the new. `PAUSE` of an alias held nobody.

**Cause.** Rules saw only the alias that the client had typed, sessions knew only the real name, and the console took names as they were.

**Fix.** Rules match all of a database's names. A session's class has the name that it came by, and the session ends with 57P01 once that leads elsewhere, after a reload or an upgrade. The console's commands resolve a name when they use it, so a pause follows its alias through a cutover.
Refusing such a reload was the other way. It would not cover an upgrade, and would bar the cutover that aliases are for. The cost: sessions by an alias share no backends with those by another name.
A second tester found that a pinned session in the process from before an upgrade escaped, so that process is now sent the aliases.

**Left.** A session that a proxy of 18bf6ada has admitted has no name on record.

**Test.** Those cases, in `test/known/fixed`.
