# `holdfast assess` misread a user that is an e-mail address

Status: fixed
Cases: `assess_misreads_a_user_with_an_at_sign`

**Found by** a tester (a model). The reads of `ann@example.org` were all unknown, under a database `example.org@postgres`.

**Cause.** The prefix `%u@%d` was cut at the first `@`.

**Fix.** It is cut at the last. A database with `@` in its name is now misread in its place, since the text cannot tell. `jsonlog` and `csvlog` have no such doubt.

**Test.** That case, in `test/known/fixed`.
