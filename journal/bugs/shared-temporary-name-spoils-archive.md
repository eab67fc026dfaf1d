# The manual's `archive_command` could archive half a segment

Status: fixed
Cases: `shared_part_file_spoils_archive`

Found by the tester of the operator's tools, a model.

**How it showed.** With `archive_mode = always`, a standby lost power during its copy. The primary reported that segment as archived, and no restore got past it.

**Cause.** Every node copied to `%f.part`. The standby truncated the primary's finished copy, which the primary then renamed.

**Fix.** The manual's command takes its temporary name from `mktemp`.

**Cost.** None.

**Test.** `TestTheManualsArchiveCommandIsNotSpoiltByAnotherNodes`.
