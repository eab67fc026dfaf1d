# A standby that refused an ALTER SYSTEM counted as having it

Status: fixed
Cases: none

A lead of the testers, who are models, from reading the code.

**How it showed.** With a value that only the primary's host accepts, such as a locale, the statement was acknowledged and a failover undid it.

**Cause.** The standby logged the refusal and reported the bulletin as known.

**Fix.** While it refuses a setting, it reports no bulletin, so it counts towards no quorum for `ALTER SYSTEM` and takes no switchover. Elections prefer others, and `holdfast check` names the setting.
It tries again at each change and each start. Tablespaces are stored without a check, since replay may be short of them.

**Cost.** While too many standbys refuse one setting, every `ALTER SYSTEM` but its reset gets 08007. [Another fix](refusing-standby-wins.md) keeps it from winning an election.

**Test.** `TestAStandbyThatRefusesAnOverrideDoesNotSayThatItHasIt`.
