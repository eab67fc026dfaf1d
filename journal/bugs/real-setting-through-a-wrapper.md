# A real setting is rounded if its value is computed for a wrapper

Status: fixed
Cases: `real_setting_through_a_wrapper`

**Found by** a tester of the fixes to session state, a model. A function passes its argument to `set_limit`, and its caller computes 0.5000001 in a statement that spells 0.5. On other backends the threshold is 0.5, and a search finds other rows. e453cbd has it too.

**Cause.** [The server shows six digits](real-setting-rounded.md). For a value that a function hands on, `Numerals.Exact` took any numeral of the statement that looks the same. Nothing checked that each call on the way passes it unchanged.

**Fix** (`settleHandedOn` in `effects/precise.go`). The value counts as computed if any code on the way gives a user's function an argument that may be a computed number, changes a parameter, or has a constant of over six digits. So does a call in a stored expression, whose arguments the catalog lacks. The session then keeps its backend.

**Cost.** The analysis does not tell which argument is handed on. A search that sets a module's threshold for the session is pinned if another of its arguments is computed, other than by `||`, `lower` and the like.

**Tests.** The case, and the two scripts on wrappers of `TestStateIsReadBackOrItsUseFails`.
