package effects

import (
	"strings"

	"holdfast/internal/shared/sqltext"
)

// A subscription confirms rows to its publisher before the standbys have them, unless its own synchronous_commit
// makes it wait. The agent raises that option soon after any change. With the statement rewritten, it is never low.

// hastyCommits are the values that do not wait for a standby's flush. One that is not valid is left for the server to refuse.
var hastyCommits = setOf(`off false no 0 local remote_write`)

// subscription is rewrite for CREATE and ALTER SUBSCRIPTION, in which the last parentheses hold the options.
func (r *rewriter) subscription(s sqltext.Scanner, copied int) int {
	const waits = "synchronous_commit = on"
	last := s.Code()
	creates, options := s.Is(last, "create"), 0
	for t := s.Code(); t.Kind != sqltext.End; last, t = t, s.Code() {
		if s.Is(t, "(") && (s.Is(last, "with") || s.Is(last, "set")) {
			options = t.End
		}
		if options == 0 || !s.Is(last, "(", ",") || !t.IsName() || s.Name(t) != "synchronous_commit" {
			continue
		}
		if equals, value := s.Code(), s.Code(); s.Is(equals, "=") && hastyCommits[strings.ToLower(optionValue(&s, value))] {
			r.patches = append(r.patches, patch{Span{Start: copied, End: value.Start}, "on "})
			return value.End
		}
		return copied
	}
	switch {
	case !creates:
		return copied
	case options > 0:
		r.patches = append(r.patches, patch{Span{Start: copied, End: options}, waits + ", "})
		return options
	}
	r.patches = append(r.patches, patch{Span{Start: copied, End: last.End}, " with (" + waits + ")"})
	return last.End
}

func optionValue(s *sqltext.Scanner, t sqltext.Token) string {
	switch {
	case t.IsName():
		return s.Name(t)
	case t.Kind == sqltext.String:
		return s.Value(t)
	}
	return string(s.Bytes(t))
}
