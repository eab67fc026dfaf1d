# A probe that had only just left was taken for unanswered

Status: fixed
Cases: none

**Found by** a fixer, a model, when `TestServerThatIsNotReadingIsKept` failed in 3 of about 1,200 runs on a busy machine.

**Cause.** A server that is not reading gets window probes at ever longer intervals. After one without an answer, the proxy dropped the connection if it looked while the next was in flight.
In the test the kernel's rate limit leaves one unanswered. With the real limit of 5 s it takes a lost packet.

**Fix.** Two looks in a row must find more than one probe unanswered. A silent server is noticed no later, since its second keepalive leaves after 3 s.

**Test.** The same, which then passed 2,520 times in a row. No test forces the race.
