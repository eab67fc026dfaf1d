package failure

// MayQuoteValue reports whether an error can tell of a row: one of data, of a constraint or a view's check, or a function's own.
func MayQuoteValue(code []byte) bool {
	class := string(code[:min(2, len(code))])
	return !WorthRetrying(code) && class != "08" && class != "42" && class != "57"
}
