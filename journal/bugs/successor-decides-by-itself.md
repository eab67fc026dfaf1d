# A new worker decided a transaction's fate by rules of its own

Status: fixed

**Found by** a developer, a model, who compared `carryOn` with `decide`. Each difference was shown in the relay's tests, and none on a cluster.

**Cause.** The two recoveries each chose the client's answer, and the checkpoint lacked four facts that a failover goes by.

| Lacking | Effect |
|---|---|
| That the transaction had set settings under computed names | A later read could call one unset |
| That a read may have run a new definition of a function, and committed | It ran again, unless that definition still stood and wrote |
| That all of the transaction had been sent | A statement that a new definition made act outside its transaction ran again |
| That a transaction with a marker could also commit by itself | If the marker was not found, the session went on without the state that such a commit leaves |

**Fix.** Both recoveries fill in `findings`, and its `rule` alone decides. The checkpoint has the four facts. An earlier release's lacks them, and still opens.

**Cost.** Those statements get 08007, as at a failover. A checkpoint of a read on the primary asks whether its functions have changed; that was not measured.

**Test.** `ruling_test.go` in `internal/relay`.
