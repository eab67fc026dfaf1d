# One unreadable file on a standby kept another node from being rebuilt

Status: fixed
Cases: `unreadable_file_blocks_rebuild`

Found by the tester of the operator's tools, a model.

**How it showed.** After a failover the old primary asked the same standby for ever, although the new primary could be read.

**Cause.** The choice of a source did not remember a failure.

**Fix.** A standby from which a rebuild has failed, while it went on answering, is passed over. After the primary, each gets another turn.

**Cost.** A failure that is the rebuilt node's own, such as a full disk, also sends an attempt to the primary.

**Test.** `TestARebuildGoesOnToThePrimaryAfterAStandbyThatCannotBeRead`.
