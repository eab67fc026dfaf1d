# currval gave a value from before a DISCARD

Status: fixed
Cases: `currval_outlives_discard_all`

**Found by** a tester, a model. After `DISCARD ALL`, `currval` gave the old value in place of 55000. `DISCARD SEQUENCES` did the same. Commit 72a1acf has the fault too.

**Cause.** The statement cleared the proxy's values and the backend that ran it. The backend on which the session had drawn still counted as holding its latest values, and was even preferred for `currval`.
The fix's test found a second form: a `currval` behind `DISCARD SEQUENCES` in one batch was lent the old value before the `DISCARD` had been answered.

**Fix.** After either statement no other backend counts as the session's, so it is cleared before its next use. The rest of a batch waits for the answer to `DISCARD SEQUENCES`, as it did for `DISCARD ALL`.

**Test.** The scripts with `DISCARD` in their names, in `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn`. Three of them failed without the fix.
