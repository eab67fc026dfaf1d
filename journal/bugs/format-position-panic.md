# A huge position in format() panicked the analysis

Status: fixed
Cases: `format_position_panic`

**Found by** a tester, a model. `format('%99999999999999999999$s%s', 'a')` ended the proxy, and later only its session.

**Cause.** The position overflowed to the largest int, the next specifier added one, and the negative index passed the bounds check.

**Fix.** A position is capped at the number of arguments. It costs nothing.

**Test.** `TestStatements` in `internal/effects`, and `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
