# A call that the proxy had given up could still write

Status: fixed
Cases: none; schedules of the simulation

**Found by** the simulation of the relay, with 1,500 schedules in place of 300. A read called a function that was redefined to write while the read waited on the primary. Once it committed twice, with no fault. Once it committed, and its client got 57P03.

**Cause.** A read that is moved out of a stack still runs there in its turn. And only the loss of a backend asked whether a read might have written, not the end of its time.

**Fix.** A read that calls a user's function shares no backend on the primary, which costs it a round trip of its own there. One that is given up after its function has changed gets 08007.

**Test.** `TestReadsThatCallAFunctionAreNotStackedOnThePrimary` in `internal/relay`, and `TestACallThatHasComeToWriteIsNotCalledHarmless` in `internal/relay/simulation`.
