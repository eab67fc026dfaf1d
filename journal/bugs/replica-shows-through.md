# A session could tell that it was being served by a replica

Status: fixed
Cases: `read_only_block`, `target_session_attrs`, K16, D19

**Found by** a review of commit 3599dc4, and in the developers' own notes. A `READ ONLY` block was not one transaction, and could stay at read committed after a reload had raised the default. Drivers that look for a primary refused the proxy.

**Cause.** Each read of such a block went to a replica by itself, and `pg_is_in_recovery()` counted as an ordinary read.

**Fix.** Both run on the primary, as does [all else that tells the two apart](../other-versions.md#telling-a-replica-from-the-primary). The primary must now carry those blocks, which ran at [0.98 of the speed](../clean-backends.md#what-it-costs) where it had cores to spare.

**Test.** The transcript `read-only-block-is-one-transaction` in `test/protocol/testdata/own-state.txt`, and `TestAStandbyCannotBeToldFromThePrimary` in `internal/effects`.
