# A block that began with a computed setting got 40001 with no fault

Status: fixed
Cases: `block_moved_after_set`

**Found by** the load checker, and traced by a model. A block began with `set_config('app.request', gen_random_uuid()::text, true)`, and its first insert failed.

**Cause.** While a block only made settings, the proxy put off the choice of a backend that lacks the session's unset names. The move then ran the statement again, with another reply.

**Fix.** The choice is put off only behind settings that are constants or bound values. One that is computed counts like a first read: the block moves before it, unless others that began alike have gone on to make the names themselves.

**Cost.** A login for the first such block of each shape, and for each new session's at repeatable read.

**Left.** A block that departs from that habit can still be moved after its reply. It ends the habit.

**Test.** `TestABlockThatBeginsWithAComputedSettingIsNotRunAgain` and `TestAConnectionForEachRequestDoesNotUseUpBackends` in `test/protocol`.
