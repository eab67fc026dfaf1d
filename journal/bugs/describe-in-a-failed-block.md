# A Describe in a failed block gets 25P02

Status: open
Cases: `describe_in_a_failed_block`

**Found by** the developers. PostgreSQL describes a statement without rows in a failed block too. Through a proxy, the unnamed one gets 25P02 if the session has changed backends since its Parse.

**Cause.** The proxy does not know its columns, and a backend cannot prepare it in a failed block.

**Fix.** None has been tried.

**Test.** The case, as an expected failure.
