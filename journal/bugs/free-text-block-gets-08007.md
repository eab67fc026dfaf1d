# A block with free text got 08007 with no fault

Status: fixed
Cases: `free_text_block_gets_08007_with_no_fault`

**Found by** the tester of clients, a model. It had spliced text into dynamic SQL, and then called code that may reset a setting from the startup packet.

**Cause.** `keepsStartup` failed the block by leaving its backend. For one that may have acted outside, that counts as an interruption.

**Fix.** The statement is refused on its backend with 40001, as for other backends that do not suit. The next transaction moves.

**Cost.** None.

**Wrong guess.** The retry moved only if its attempt had not begun, but a Parse begins one. So a retry with parameters got 40001 each time. The tester of the fix, a model, found that.

**Test.** The case.
