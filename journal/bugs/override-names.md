# ALTER SYSTEM lost settings with odd names

Status: fixed
Cases: `alter_system_odd_name_lost`

Found by the tester of the operator's tools, a model.

**How it showed.** `app.größe` and `app.rate$eur` were acknowledged, reached no standby, and were gone after a failover.

**Cause.** The agent read only names in ASCII without `$`. The second name is worse than it looked: PostgreSQL writes it, and one with two dots, to a file that it then cannot parse, so that it neither reloads nor starts.

**Fix.** The agent reads every name that PostgreSQL writes, and folds case only in ASCII, as PostgreSQL does. A proxy refuses a name that no settings file can hold, with 42602. On a direct connection the agent undoes it.

**Cost.** None.

**Tests.** `TestOverridesWithOddNamesAreSharedOrUndone`, `TestAnAcknowledgedAlterSystemSurvivesACrash`.
