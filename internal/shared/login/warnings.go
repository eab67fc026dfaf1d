package login

import (
	"fmt"
	"maps"
	"regexp"
	"strings"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// passwordWarner is the routine in which a server warns of a password. What it tells a backend is about that backend's login, at another time.
const passwordWarner = "EmitConnectionWarnings"

var isOff = regexp.MustCompile(`(?i)^(f|n|of|0)`)

// warnOfPassword ends a login. Only the role's own password gives cause.
func (l *attempt) warnOfPassword(rule *Rule) {
	w := l.client.Role.Warnings
	if w == nil || rule.method == methodCert || rule.isVouched() {
		return
	}
	settings := map[string]string{}
	maps.Copy(settings, w.Settings)
	for _, s := range l.client.Settings {
		settings[s.Name] = s.Value
	}
	warn := func(message, detail string) {
		if !strings.EqualFold(settings[control.ClientMinMessages], "error") {
			l.out = (&wire.Error{Severity: wire.SeverityWarning, Code: "01000", Message: message, Detail: detail, Routine: passwordWarner}).Append(l.out)
		}
	}
	if w.Expiry != nil {
		warn("role password will expire soon", fmt.Sprintf(`The password for role "%s" will expire in %s.`, l.client.User, inWords(*w.Expiry)))
	}
	if rule.method == methodMD5 && isMD5(l.client.Role.Password) && !isOff.MatchString(settings[control.MD5PasswordWarnings]) {
		warn("authenticated with an MD5-encrypted password", "MD5 password support is deprecated and will be removed in a future release of PostgreSQL.")
	}
}

func inWords(minutes int64) string {
	for _, unit := range []struct {
		name    string
		minutes int64
	}{{"day", 24 * 60}, {"hour", 60}, {"minute", 1}} {
		if n := minutes / unit.minutes; n == 1 {
			return "1 " + unit.name
		} else if n > 1 {
			return fmt.Sprintf("%d %ss", n, unit.name)
		}
	}
	return "less than 1 minute"
}
