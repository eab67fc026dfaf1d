# A cancel can overtake code that may trap it

Status: open
Cases: `cancel_overtakes_trapping_code`

**Found by** the developer of [the fix for lost cancels](cancel-finds-nothing-to-stop.md), and shown by its tester, both models. While packets to its backend were lost, a `DO` was cancelled, and then ran to its end.

**Cause.** A server drops a signal that comes before its statement. Code that may trap a cancel, or is not understood, gets only one, since a second could stop its handler.
A cancel that a worker has read in the turn in which it dies is lost too. That has no case.

**Fix.** None yet.
