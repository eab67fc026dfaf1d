# A new prepared statement kept another session's meaning of a name

Status: fixed
Cases: none

**Found by** the developers, by reading. A constant for a `regrole` or an enum column stood for the role or label that had the name when another session prepared the same text.

**Cause.** Sessions share a backend's copy until the catalog changes, and not every such change is known in time. Only a text with the word `regrole` or `aclitem` was kept apart.

**Fix.** A statement with a string constant takes no copy that was parsed before it was. The search for those words is gone.

**Cost.** Each Parse of such a statement has each backend that then runs it parse and plan it once more.

**Test.** "a constant whose name has come to mean another object" of `TestStateIsReadBackOrItsUseFails` in `test/protocol`.
