# The built-in engine deleted sound data and files of others

Status: fixed
Cases: `builtin_busy_port_discards_data`, `builtin_overwrites_other_files`

**Found by** the tester of the built-in database, a model. A standby whose port was in use lost its database. A folder named `store` in a wrongly mounted directory was deleted.

**Cause.** Every failed start counted as damage, any directory without `identity` as empty, and a copy began by deleting the old database.

**Fix.** Only a recovery that finds bad or missing records counts as damage. A directory that has anything but the leftovers of an interrupted copy is refused. A copy is made beside the old database, so it needs room for both.

**Test.** `TestAFailedStartBlamesTheDataOnlyWhenItIsToBlame` and `TestOtherFilesAreLeftAlone` in `internal/agent/builtin`.
