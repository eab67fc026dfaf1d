# A session did not see a commit that it was told of by 08007

Status: fixed
Cases: `own_commit_unseen_after_08007`

**Found by** the tester of commits, a model. Under session consistency, the read that checked went to a replica that lagged.

**Cause.** Only a reply from the primary moved the position that the session must see.

**Fix.** Every 08007 moves it. That costs nothing.

**Test.** `TestASessionSeesACommitThatItWasToldOfBy08007` in `internal/relay`.
