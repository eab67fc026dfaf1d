package sessions

import (
	"flag"
	"regexp"
	"slices"
	"strings"

	"holdfast/test/pgtest"
)

// Each of these switches brings back a form that is left out because it is known to differ.
var (
	signatures = flag.Bool("signatures", false, "compare how an error's context spells a PL/pgSQL function, which follows the session that compiled it")
	reports    = flag.Bool("reports", false, "expect a reload's ParameterStatus even with a reply that the proxy gives by itself")
	miscounts  = flag.Bool("miscounts", false, "tell a Bind with the wrong number of parameters from any other request in a failed block")
	positions  = flag.Bool("positions", false, "compare the position of a parser's warning, which is off in a Query of several statements")
	promotions = flag.Bool("promotions", false, "compare is_superuser after ALTER ROLE ... SUPERUSER, which follows the backend's login")
	haste      = flag.Bool("haste", false, "expect the replies that come before the error for a changed result type")
)

var (
	signature = regexp.MustCompile(`PL/pgSQL function \S+\)`)
	position  = regexp.MustCompile(` at \d+$`)
	superuser = regexp.MustCompile(`is_superuser[:=]o\w+`)
)

func withoutKnownIssues(replies pgtest.Replies, before program) pgtest.Replies {
	for i, reply := range replies {
		if !*signatures {
			replies[i].Detail = signature.ReplaceAllStringFunc(reply.Detail, strings.NewReplacer(`\"`, "").Replace)
		}
		if !*positions && isNotice(reply) {
			replies[i].Detail = position.ReplaceAllString(replies[i].Detail, "")
		}
		if !*miscounts && (reply.Brief == "ERROR 25P02" || strings.Contains(reply.Detail, "bind message supplies")) {
			replies[i].Brief, replies[i].Detail = "ERROR 25P02 or 08P01", ""
		}
		if !*promotions && superuser.MatchString(reply.Brief) && before.has(" superuser") {
			replies[i].Brief = superuser.ReplaceAllString(reply.Brief, "")
		}
		if !*reports && reply.Type == "Parameters" && len(replies.Of("DataRow")) == 0 && before.has("reload ") {
			replies[i].Brief = ""
		}
	}
	if !*haste && slices.ContainsFunc(replies, func(r pgtest.Reply) bool { return strings.Contains(r.Detail, "must not change result type") }) {
		replies = slices.DeleteFunc(replies, func(r pgtest.Reply) bool {
			return slices.Contains([]string{"ParseComplete", "BindComplete", "ParameterDescription"}, r.Type)
		})
	}
	return replies
}
