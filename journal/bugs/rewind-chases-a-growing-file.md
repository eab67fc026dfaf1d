# A rewind never caught up with a table that grew

Status: fixed
Cases: `rewind_chases_a_growing_table`

**Found by** a tester (a model). A crashed primary stayed `rebuilding` for as long as a table grew by over 8 KiB in a round trip.

**Cause.** Beyond the length that a file had when it was listed, a rebuild asked for one page at a time.

**Fix.** Each request there is twice the last, up to 8 MiB. Stopping at the listed length would also do for tables, but not for files that the log does not cover.

**Test.** That case, in `test/known/fixed`.
