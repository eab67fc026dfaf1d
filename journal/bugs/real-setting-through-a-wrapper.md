# A real setting is rounded if its value is computed for a wrapper

Status: open
Cases: `real_setting_through_a_wrapper`

**Found by** a tester of the fixes to session state, a model. A function passes its argument to `set_limit`, and its caller computes 0.5000001 in a statement that spells 0.5. On other backends the threshold is 0.5, and a search finds other rows. e453cbd has it too.

**Cause.** [The server shows six digits](real-setting-rounded.md). For a value that a function hands on, `Numerals.Exact` takes any numeral of the statement that looks the same. Nothing checks that each call on the way passes it unchanged.

**No fix has been tried.** It needs the origin of the arguments at every call of such a function. Pinning every caller would take ordinary searches out of the pool.
