# Some ordinary work gets an error that it did not get on 3599dc4

Status: open
Cases: none

**Found by** the second tester of the proxy, a model. None is a wrong answer. Each came with a fix for one, which is why those stay.

| How it shows | Cause |
|---|---|

**Not tried.** It has no case yet. [Six more](stricter-than-the-release.md) are fixed.
