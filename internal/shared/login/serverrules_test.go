package login

import (
	"net/netip"
	"strings"
	"testing"
)

func TestASessionIsRefusedOnlyIfTheServersRulesSurelyWould(t *testing.T) {
	ann := Visitor{User: "ann", Database: "app", Roles: []string{"staff"}, Addr: netip.MustParseAddr("192.0.2.9"), Secure: true}
	for rules, refused := range map[string]bool{
		"":                             true,
		"local all all peer":           true,
		"host replication all all md5": true,
		"host all all all ldap a=b":    false,
		"host app +staff 192.0.2.0 255.255.255.0 md5":                false,
		"host app +others all md5":                                   true,
		"host all all 192.0.3.0/24 md5":                              true,
		"hostnossl all all all md5":                                  true,
		"hostssl all all all md5 clientcert=verify-ca":               true,
		"hostssl all all all cert|host all all all md5":              true,
		"host all /^a all reject|host all all all md5":               true,
		`host all \|ann all md5`:                                     false,
		"host all all reports.example md5":                           false,
		"host all bob samenet md5":                                   true,
		"host all @names all md5":                                    false,
		"host all @names all reject|host all all all md5":            false,
		"hostnogssenc all all all reject|hostgssenc all all all gss": false,
		"include more.conf":                                          false,
	} {
		if got := ServerRules(strings.Split(rules, "|")).Refuses(ann); got != refused {
			t.Errorf("%q refuses the session: %t", rules, got)
		}
	}
}
