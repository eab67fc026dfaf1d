# A custom setting read NULL or '' by its backend's history

Status: fixed
Cases: `custom_setting_null_or_empty`, K12, R6

**Found by** a tester, a model. A policy that shows all rows while a setting is NULL showed them, or not, depending on the backend.

**Cause.** A backend never forgets a custom setting's name.

**Fix.** A session keeps the names that it has made, and reads any other only on a backend that has never had it. [The note on clean backends](../clean-backends.md#null-or-empty) has the options, the cost, and the three cases of R6 in which a name still counts as made.

**Test.** The transcripts `own-state.txt` and `made-names.txt` in `test/protocol`.
