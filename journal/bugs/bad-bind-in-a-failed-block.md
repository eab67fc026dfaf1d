# A Bind with too few parameters gets 25P02 in a failed block

Status: open
Cases: `bad_bind_in_a_failed_block`

**Found by** a tester of the core, a model, with sessions that are compared with a plain server. PostgreSQL gives 08P01. The case shows it on PostgreSQL 15 and 18, and so does commit e453cbd.

**Cause.** PostgreSQL counts a Bind's parameters before it looks at the block. A backend that lacks the statement must prepare it first, and refuses that, as for [a Describe](bind-and-describe-in-a-failed-block.md).

**Fix.** None has been tried. The proxy could count them itself.

**Test.** The case is an expected failure in `test/known`.
