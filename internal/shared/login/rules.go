package login

import (
	"errors"
	"fmt"
	"iter"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

const (
	methodReject   = "reject"
	methodSCRAM    = "scram-sha-256"
	methodMD5      = "md5" // or SCRAM, whichever the stored password allows
	methodPassword = "password"
	methodCert     = "cert"

	verifyCA   = "verify-ca"
	verifyFull = "verify-full"
)

// Rules are the lines of a pg_hba.conf. The first that matches decides.
type Rules []Rule

// Rule is one such line. Fields that are zero match everything.
type Rule struct {
	kind             string
	databases, users []token
	network          netip.Prefix
	method           string
	clientCert       string
	issuer, scope    string // for MethodOAuth
	flaw             error  // of a local line, which matters only to a proxy with a Unix socket
}

// token is one name in a field. Quoting takes away a keyword's meaning.
type token struct {
	text    string
	quoted  bool
	pattern *regexp.Regexp // for a name that starts with a slash
}

func (t token) is(keyword string) bool { return !t.quoted && t.text == keyword }

func (t token) names(name string) bool {
	if t.pattern != nil {
		return t.pattern.MatchString(name)
	}
	return t.is("all") || t.text == name
}

// applicant is what rules are matched against.
type applicant struct {
	user, database string
	addr           netip.Addr
	secure         bool
	aliases        []string // all that lead to the database, whichever name it has asked by
	local          bool     // it is on the Unix socket
}

// match returns the first rule for who, or nil. It asks for the user's roles
// only if a rule needs them, so that an address can be refused without a lookup.
func (rules Rules) match(who applicant, memberOf func() ([]string, error)) (*Rule, error) {
	var err error
	member := func(role string) bool {
		var roles []string
		if err == nil {
			roles, err = memberOf()
		}
		return role == who.user || slices.Contains(roles, role)
	}
	database := func(t token) bool {
		switch {
		case t.is("sameuser"):
			return who.database == who.user
		case t.is("samerole"), t.is("samegroup"):
			return member(who.database)
		}
		return !t.is("replication") && (t.names(who.database) || slices.ContainsFunc(who.aliases, t.names))
	}
	user := func(t token) bool {
		if role, ok := strings.CutPrefix(t.text, "+"); ok && !t.quoted {
			return member(role)
		}
		return t.names(who.user)
	}
	for i := range rules {
		r := &rules[i]
		matches := (r.kind != "hostssl" || who.secure) && (r.kind != "hostnossl" || !who.secure) && (r.kind == "" || (r.kind == "local") == who.local) &&
			(!r.network.IsValid() || r.network.Contains(who.addr)) &&
			(r.databases == nil || slices.ContainsFunc(r.databases, database)) &&
			(r.users == nil || slices.ContainsFunc(r.users, user))
		if err != nil {
			return nil, err
		} else if matches {
			return r, nil
		}
	}
	return nil, nil
}

// ReadRules is ParseRules for a file. An empty path gives the nil rules.
func ReadRules(path string, read func(path string) ([]byte, error)) (Rules, error) {
	if path == "" {
		return nil, nil
	}
	text, err := read(path)
	if err != nil {
		return nil, err
	}
	return ParseRules(string(text))
}

// ParseRules reads a pg_hba.conf. It skips the lines that cannot apply to a
// proxy (hostgssenc, replication) and refuses what it cannot enforce.
func ParseRules(text string) (Rules, error) {
	var rules Rules
	for number, line := range ruleLines(text) {
		fields, err := splitFields(line)
		if err == nil && applies(fields) {
			var rule Rule
			if rule, err = parseRule(fields); err != nil && rule.kind == "local" {
				rule, err = Rule{kind: "local", method: methodReject, flaw: fmt.Errorf("line %d: %w", number, err)}, nil
			}
			rules = append(rules, rule)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
	}
	if !slices.ContainsFunc(rules, func(r Rule) bool { return r.kind != "local" }) {
		return nil, errors.New("there is no host, hostssl or hostnossl line, so nobody could log in")
	}
	return rules, nil
}

// CheckLocal fails if a local line cannot be enforced.
func (rules Rules) CheckLocal() error {
	for _, r := range rules {
		if r.flaw != nil {
			return r.flaw
		}
	}
	return nil
}

// ruleLines yields each line with its continuations, and its number.
func ruleLines(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		lines := strings.Split(strings.ReplaceAll(strings.TrimPrefix(text, "\ufeff"), "\r\n", "\n"), "\n")
		for i := 0; i < len(lines); i++ {
			number, line := i+1, lines[i]
			for ; strings.HasSuffix(line, `\`) && i+1 < len(lines); i++ {
				line = line[:len(line)-1] + lines[i+1]
			}
			if !yield(number, line) {
				return
			}
		}
	}
}

func applies(fields [][]token) bool {
	if len(fields) == 0 || fields[0][0].text == "hostgssenc" {
		return false
	}
	return len(fields) < 2 || len(fields[1]) > 1 || !fields[1][0].is("replication")
}

// splitFields splits a line at white space, and each field at commas.
func splitFields(line string) ([][]token, error) {
	var fields [][]token
	for continued := false; ; {
		line = strings.TrimLeft(line, " \t\r")
		if line == "" || line[0] == '#' {
			return fields, nil
		}
		t, inQuotes := token{quoted: line[0] == '"'}, false
		for ; line != "" && (inQuotes || !strings.Contains(" \t\r,#", line[:1])); line = line[1:] {
			switch {
			case line[0] != '"':
				t.text += line[:1]
			case inQuotes && strings.HasPrefix(line, `""`):
				t.text, line = t.text+`"`, line[1:]
			default:
				inQuotes = !inQuotes
			}
		}
		if inQuotes {
			return nil, errors.New("a quote is not closed")
		}
		if !continued {
			fields = append(fields, nil)
		}
		fields[len(fields)-1] = append(fields[len(fields)-1], t)
		line, continued = strings.CutPrefix(line, ",")
	}
}

func parseRule(fields [][]token) (r Rule, err error) {
	r.kind = fields[0][0].text
	if len(fields[0]) > 1 || !slices.Contains([]string{"local", "host", "hostssl", "hostnossl", "hostnogssenc"}, r.kind) {
		return r, fmt.Errorf("the connection type %q is not supported; use host, hostssl or hostnossl", r.kind)
	}
	if r.kind == "local" && len(fields) > 3 {
		fields = slices.Insert(fields, 3, []token{{text: "all"}})
	}
	if len(fields) < 5 {
		return r, errors.New("expected a type, a database, a user, an address and a method")
	}
	r.databases, r.users = fields[1], fields[2]
	if err := errors.Join(compileNames(r.databases), compileNames(r.users)); err != nil {
		return r, err
	}
	var words []string
	for _, field := range fields[3:] {
		if len(field) > 1 {
			return r, errors.New("only databases and users can be lists")
		}
		words = append(words, field[0].text)
	}
	if r.network, words, err = parseNetwork(words); err != nil {
		return r, err
	}
	err = r.setMethod(words)
	return r, err
}

func compileNames(names []token) (err error) {
	for i, t := range names {
		if !t.quoted && strings.HasPrefix(t.text, "@") {
			return fmt.Errorf("%s: names cannot come from another file; list them here", t.text)
		}
		if pattern, ok := strings.CutPrefix(t.text, "/"); ok {
			if names[i].pattern, err = regexp.Compile(pattern); err != nil {
				return err
			}
		}
	}
	return nil
}

// parseNetwork takes "all", a CIDR range, or an address and a mask from the front of words.
func parseNetwork(words []string) (network netip.Prefix, rest []string, err error) {
	if words[0] == "all" {
		return network, words[1:], nil
	}
	if network, err = netip.ParsePrefix(words[0]); err == nil {
		return network, words[1:], nil
	}
	addr, addrErr := netip.ParseAddr(words[0])
	mask, maskErr := netip.ParseAddr(words[1])
	ones, bits := net.IPMask(mask.AsSlice()).Size()
	if addrErr != nil || maskErr != nil || bits != addr.BitLen() {
		return network, nil, fmt.Errorf("the address %q is not supported; use all, a range such as 192.0.2.0/24, or an address and a mask", words[0])
	}
	return netip.PrefixFrom(addr, ones), words[2:], nil
}

func (r *Rule) setMethod(words []string) error {
	if len(words) == 0 {
		return errors.New("the method is missing")
	}
	r.method = words[0]
	for _, option := range words[1:] {
		switch name, value, _ := strings.Cut(option, "="); { // the value may be a secret
		case name == "clientcert" && (value == verifyCA || value == verifyFull):
			r.clientCert = value
		case name == "issuer" && r.method == MethodOAuth:
			r.issuer = value
		case name == "scope" && r.method == MethodOAuth:
			r.scope = value
		case r.method == MethodLDAP && strings.HasPrefix(name, "ldap"):
			return fmt.Errorf("the option %q is not supported, since the agents ask the directory; describe it in their agent.logins.ldap", name)
		default:
			return fmt.Errorf("the option %q is not supported; only clientcert=verify-ca and clientcert=verify-full are, and issuer and scope for oauth", name)
		}
	}
	switch r.method {
	case methodCert:
		r.clientCert = verifyFull
	case MethodOAuth:
		if r.issuer == "" {
			return errors.New("the method oauth needs the option issuer, which clients are told")
		}
	case methodReject, methodSCRAM, methodMD5, methodPassword, MethodLDAP, MethodTrust, methodToken:
	default:
		return fmt.Errorf("the method %q is not supported; use scram-sha-256, md5, password, cert, ldap, oauth, token, trust or reject", r.method)
	}
	if r.clientCert != "" && r.kind != "hostssl" {
		return errors.New("client certificates need a hostssl line")
	}
	return nil
}
