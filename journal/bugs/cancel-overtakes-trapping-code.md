# A cancel can overtake code that may trap it

Status: fixed
Cases: `cancel_overtakes_trapping_code`

**Found by** the developer of [the fix for lost cancels](cancel-finds-nothing-to-stop.md), and shown by its tester, both models. While packets to its backend were lost, a `DO` was cancelled, and then ran to its end.

**Cause.** A server drops a signal that comes before its statement. Code that may trap a cancel, or is not understood, gets only one, since a second could stop its handler.

**Fix.** The agent sends no signal to a backend that awaits a statement, and says so. The proxy then asks again for as long as the request lasts, so the code still gets only one.

**Limit.** A cancel is lost if a worker has read it in the turn in which it dies, as it would be if its connection broke. The protocol acknowledges none.

**Cost.** One more query for the cancel of a backend that is waiting.

**Test.** The case, in `test/known/fixed`.
