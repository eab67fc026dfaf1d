# A slot outlived a new founding, and its consumer skipped commits

Status: fixed
Cases: `refounded_slot_skips_new_commits`

Found by the tester of the operator's tools, a model.

**How it showed.** A cluster was founded again on a survivor that was behind. A subscriber resumed at its position in the lost log, and silently lacked 20 new rows.

**Cause.** A new primary keeps its own slots and its listed copies, since an election's winner has all that their consumers have read. A founding proves no such thing.

**Fix.** A founding on a survivor drops every logical slot. So does the recovery of a backup, which has slots if it is a snapshot. A primary that was stopped cleanly and is adopted keeps its own.

**Cost.** Consumers start from a new copy even if the survivor had everything.

**Test.** `TestAClusterThatIsFoundedOnASurvivorKeepsNoLogicalSlot`. The snapshot has none.
