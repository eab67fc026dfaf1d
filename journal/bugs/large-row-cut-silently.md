# A connection closes with no error in the middle of a large row

Status: open
Cases: `large_row_cut_silently` (passes), `large_row_outside_a_block`, D50

**Found by** the independent checker. The server was lost while a row of over 32 KiB was being passed on, and the transaction could not be replayed. Nothing has committed then.

**Cause.** The client has the row's length and part of its bytes, and the protocol has no way to send an error before the rest.

**Narrowed.** A block that is known not to be replayable, as at repeatable read, now gets each row whole, and so 40001. That takes three copies of the row, from at most an eighth of the proxy's memory.

**Left.** A row for which there is no such room, one outside a block, and one whose replay fails. Outside a block nothing bounds how many slow clients would each hold a row, so the proxy would end sessions for lack of memory.
To pad the row and then send the error would give a driver that streams a wrong value.

**Test.** `TestABlockThatCannotBeReplayedGetsAnErrorInPlaceOfHalfARow` in `internal/relay`.
