package effects

import "strings"

// A subscription confirms rows to its publisher before the standbys have them, unless its own synchronous_commit
// makes it wait. The agent raises that option soon after any change. With the statement rewritten, it is never low.

// hastyCommits are the values that do not wait for a standby's flush. One that is not valid is left for the server to refuse.
var hastyCommits = setOf(`off false no 0 local remote_write`)

// subscription is rewrite for CREATE and ALTER SUBSCRIPTION, in which the last parentheses hold the options.
func (r *rewriter) subscription(s scanner, copied int) int {
	const waits = "synchronous_commit = on"
	last := s.code()
	creates, options := s.is(last, "create"), 0
	for t := s.code(); t.kind != tokenEnd; last, t = t, s.code() {
		if s.is(t, "(") && (s.is(last, "with") || s.is(last, "set")) {
			options = t.end
		}
		if options == 0 || !s.is(last, "(", ",") || !t.isName() || s.name(t) != "synchronous_commit" {
			continue
		}
		if equals, value := s.code(), s.code(); s.is(equals, "=") && hastyCommits[strings.ToLower(s.optionValue(value))] {
			r.patches = append(r.patches, patch{Span{copied, value.start}, "on "})
			return value.end
		}
		return copied
	}
	switch {
	case !creates:
		return copied
	case options > 0:
		r.patches = append(r.patches, patch{Span{copied, options}, waits + ", "})
		return options
	}
	r.patches = append(r.patches, patch{Span{copied, last.end}, " with (" + waits + ")"})
	return last.end
}

func (s *scanner) optionValue(t token) string {
	switch {
	case t.isName():
		return s.name(t)
	case t.kind == tokenString:
		return s.value(t)
	}
	return string(s.bytes(t))
}
