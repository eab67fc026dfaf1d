# A connection closes with no error in the middle of a large row

Status: open
Cases: `large_row_cut_silently` (passes), `large_row_outside_a_block`, D50

**Found by** the independent checker. The server was lost while a row of over 32 KiB was being passed on, and the transaction could not be replayed. Nothing has committed then.

**Cause.** The client has the row's length and part of its bytes, and the protocol has no way to send an error before the rest.

**Narrowed.** A row of up to 16 MiB is held until it is whole, and so is any row of a block that is known not to be replayable. The client then gets a replay or 40001.
That takes three copies of the row, from at most an eighth of the proxy's memory. What slow clients have yet to take counts against that, also once their backends are free.

**Left.** A larger row, and one for which there is no such room. To hold every row would break the bound of 128 MiB on a proxy that streams rows of that size, and a proxy has no disk to put one on.
To pad the row and then send the error would give a driver that streams a wrong value.

**Test.** Those of `internal/relay/memory_test.go`.
