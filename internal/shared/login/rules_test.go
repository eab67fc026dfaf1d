package login

import (
	"net/netip"
	"strings"
	"testing"
)

const exampleRules = "\ufeff# saved on Windows\r\n" +
	"local all all peer\r\n" +
	"host replication all 127.0.0.1/32 trust\r\n" +
	`host "all" all all reject # a database called all` + "\r\n" +
	`hostssl sales, "two ""words""" +staff,/^bot_\d+$ \` + "\r\n   192.0.2.0/24 cert\r\n" +
	"hostnossl sameuser all 2001:db8::/32 password\r\n" +
	"host\tsamerole\tall\t198.51.100.0\t255.255.255.0\tscram-sha-256"

func TestRulesMatch(t *testing.T) {
	rules, err := ParseRules(exampleRules)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		user, database, addr string
		secure               bool
		want                 string
	}{
		{"ann", "all", "192.0.2.1", true, methodReject},
		{"ann", "sales", "192.0.2.1", true, methodCert},
		{"ann", `two "words"`, "192.0.2.1", true, methodCert},
		{"bot_7", "sales", "192.0.2.1", true, methodCert},
		{"bot_x", "sales", "192.0.2.1", true, ""},
		{"ann", "sales", "192.0.2.1", false, ""},
		{"ann", "sales", "203.0.113.1", true, ""},
		{"bob", "bob", "2001:db8::1", false, methodPassword},
		{"bob", "bob", "2001:db8::1", true, ""},
		{"ann", "staff", "198.51.100.9", false, methodSCRAM},
		{"bob", "staff", "198.51.100.9", false, ""},
		{"ann", "replication", "127.0.0.1", false, ""},
	} {
		rule, err := rules.match(applicant{user: c.user, database: c.database, addr: netip.MustParseAddr(c.addr), secure: c.secure}, func() ([]string, error) {
			return map[string][]string{"ann": {"staff"}}[c.user], nil
		})
		got := ""
		if rule != nil {
			got = rule.method
		}
		if err != nil || got != c.want {
			t.Errorf("%+v: %q, %v", c, got, err)
		}
	}
}

var badRules = map[string]string{
	"":                                     "nobody could log in",
	"\nhost all all all ident":             `line 2: the method "ident"`,
	"host all all md5":                     "expected a type",
	"host all all db.example.com md5":      "the address",
	"host all all 192.0.2.0 255.0.0.1 md5": "the address",
	"host all all 192.0.2.0 255.0.0.0":     "method is missing",
	"host all all all cert":                "hostssl",
	"hostssl all all all cert map=people":  `the option "map"`,
	"host all @admins all md5":             "another file",
	`host "all all all md5`:                "quote",
	"host all /( all md5":                  "regexp",
	"include more.conf":                    "connection type",
}

func TestRulesThatCannotBeEnforcedAreRefused(t *testing.T) {
	for text, want := range badRules {
		if _, err := ParseRules(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v, want %q", text, err, want)
		}
	}
}

func FuzzRules(f *testing.F) {
	f.Add(exampleRules)
	for text := range badRules {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		rules, _ := ParseRules(text)
		rule, _ := rules.match(applicant{user: "ann", database: "app"}, func() ([]string, error) { return nil, nil })
		if rule != nil && (rule.method == "" || rule.clientCert != "") {
			t.Fatalf("%+v matched a connection without TLS", *rule)
		}
	})
}

func TestALocalLineMattersOnlyWithAUnixSocket(t *testing.T) {
	rules, err := ParseRules("local all ann trust\nlocal all all peer\nhost all all all md5")
	if err != nil || rules.CheckLocal() == nil || !strings.Contains(rules.CheckLocal().Error(), `line 2: the method "peer"`) {
		t.Fatalf("got %v, and %v", err, rules.CheckLocal())
	}
	for local, want := range map[bool]string{true: MethodTrust, false: methodMD5} {
		if r, _ := rules.match(applicant{user: "ann", local: local}, nil); r.method != want {
			t.Errorf("local %t matches %s", local, r.method)
		}
	}
}
