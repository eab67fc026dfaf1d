# Free text was taken for plain, and its setting was lost

Status: fixed

**Found by** the tester of [the fix that lets plain text through](unset-setting-refused-after-free-text.md), a model. A function spliced a bound condition that called `set_config`. On other backends the setting read as NULL.

**Cause.** The portal did not keep its Bind, so no parameter was looked at. Nor was the text behind an `EXECUTE`. And calls were told by their brackets, which missed a view, a user's `lower` and a comment before the bracket.

**Fix.** The portal keeps the Bind. Each word is looked up in the catalog, and counts if it names a function, or a relation or type that sets anything off.
Text with a comment, a quoted name, an escape, `EXECUTE` or a byte that is not printable ASCII is never plain.

**Cost.** After such text, as after any other free text, the read of a setting that nothing has named gets 55000. A binary parameter mostly counts as such.

**Not followed**, by reading: a user's operator whose function makes a setting by a computed name, and a name that is split over two arguments.

**Test.** "free text that is bound or prepared" and "free text that leads to code without a plain call" of `TestStateIsReadBackOrItsUseFails`.
