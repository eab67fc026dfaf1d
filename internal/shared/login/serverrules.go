package login

import (
	"net/netip"
	"slices"
	"strings"
)

// Visitor is a session on a server, as far as pg_hba.conf cares.
type Visitor struct {
	User, Database string
	Roles          []string // of which the user is a member
	Addr           netip.Addr
	Secure         bool
	Certified      bool // it has shown a certificate that the server trusts
}

// ServerRules reads the lines of a server's pg_hba.conf. What only the server can judge, such as
// a host's name or another file, is taken in the visitor's favour.
func ServerRules(lines []string) (rules Rules) {
	for _, line := range ruleLines(strings.Join(lines, "\n")) {
		fields, err := splitFields(line)
		switch {
		case err == nil && (len(fields) == 0 || fields[0][0].text == "local"):
			continue
		case err != nil || len(fields) < 5: // it includes a file
			return append(rules, Rule{})
		}
		if r, exact := serverRule(fields); exact || r.method != methodReject {
			rules = append(rules, r)
		}
	}
	return rules
}

// serverRule matches more than the line does, unless it is exact.
func serverRule(fields [][]token) (r Rule, exact bool) {
	r.kind = fields[0][0].text
	exact = !strings.HasSuffix(r.kind, "gssenc")
	names := func(field []token) []token {
		if compileNames(field) != nil {
			field, exact = nil, false
		}
		return field
	}
	r.databases, r.users = names(fields[1]), names(fields[2])
	var words []string
	for _, field := range fields[3:] {
		words = append(words, field[0].text)
	}
	network, rest, err := parseNetwork(words)
	if err != nil || len(rest) == 0 {
		network, rest, exact = netip.Prefix{}, words[1:], false
	}
	r.network, r.method = network, rest[0]
	if exact && (r.method == methodCert || slices.ContainsFunc(rest, func(option string) bool { return strings.HasPrefix(option, "clientcert=") })) {
		r.clientCert = verifyCA
	}
	return r, exact
}

// Refuses reports whether the visitor could not log in again, whatever its password.
func (rules Rules) Refuses(v Visitor) bool {
	who := applicant{user: v.User, database: v.Database, addr: v.Addr, secure: v.Secure}
	r, _ := rules.match(who, func() ([]string, error) { return v.Roles, nil }) // only that function could fail
	return r == nil || r.method == methodReject || r.clientCert != "" && !v.Certified
}
