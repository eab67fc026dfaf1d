package sessions

import (
	"flag"
	"regexp"
	"strings"

	"holdfast/test/pgtest"
)

// Each of these switches brings back a form that is left out because it is known to differ.
var (
	signatures = flag.Bool("signatures", false, "compare how an error's context spells a PL/pgSQL function, which follows the session that compiled it")
	reports    = flag.Bool("reports", false, "expect a reload's ParameterStatus even with a reply that the proxy gives by itself")
)

var signature = regexp.MustCompile(`PL/pgSQL function \S+\)`)

func withoutKnownIssues(replies pgtest.Replies, reloaded bool) pgtest.Replies {
	for i, reply := range replies {
		if !*signatures {
			replies[i].Detail = signature.ReplaceAllStringFunc(reply.Detail, strings.NewReplacer(`\"`, "").Replace)
		}
		if !*reports && reloaded && reply.Type == "Parameters" && len(replies.Of("DataRow")) == 0 {
			replies[i].Brief = ""
		}
	}
	return replies
}
