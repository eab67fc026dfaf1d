# A connection closes with no error in the middle of a large row

Status: open
Cases: `large_row_cut_silently`, D50

**Found by** the independent checker. The server was lost while a row of over 32 KiB was being passed on, and the transaction could not be replayed. Nothing has committed then.

**Cause.** The client has the row's length and part of its bytes, and the protocol has no way to send an error before the rest.

**Not tried.** Holding each row whole would fix it, and would cost the proxy that row's size in memory, up to 1 GB.

**Test.** An expected failure in `test/known`.
