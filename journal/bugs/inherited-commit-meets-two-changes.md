# A new worker acquitted a commit that had run a passing definition

Status: fixed
Cases: `inherited_commit_loses_a_passing_setting`

**Found by** the developers, by reading, and staged by the tester of replays, a model. A function was replaced and put back while a statement ran, and the worker died during its commit. The session silently lacked the setting that the passing definition had made.

**Cause.** The dead worker had noted that the session must end. Its successor lifted that by the newest catalog, which is all that it has.

**Fix.** The checkpoint offers a text for acquittal only if it has met at most one change, made or announced. Otherwise the session gets 08006.

**Turned down.** Deleting the acquittal, which would end every session whose commit meets both a harmless migration and a worker's death.

**Test.** The case.
