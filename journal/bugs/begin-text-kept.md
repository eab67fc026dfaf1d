# A proxy kept the text of a long BEGIN for ever

Status: fixed
Cases: `begin_text_kept`

**Found by** the tester of the guards, a model. A hundred BEGINs with comments of 4 MB left a proxy 1 GB larger after their client had gone.

**Cause.** The cache of BEGIN commands was bounded by their number only.

**Fix.** It keeps none over 1,024 bytes. That costs an ordinary BEGIN nothing.

**Test.** `TestALongBeginIsNotKept` in `internal/relay`.
