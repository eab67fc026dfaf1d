package custom

import "testing"

func TestARolesOIDIsKeptOnlyForItsName(t *testing.T) {
	var u Unknown
	u.TakeRole("role", "a b", []byte{0, 0, 1, 2})
	if u.Any() || u.RoleOID("role", "a b") != "00000102" || u.RoleOID("role", "a") != "" || u.RoleOID("session_authorization", "a b") != "" {
		t.Errorf("with a role it is %q", u)
	}
	if u.TakeRole("role", "none", nil); len(u) > 0 {
		t.Errorf("without one it is %q", u)
	}
}

func TestOnlyNamesThatWereNotFollowedMayHaveBeenComputed(t *testing.T) {
	u := Unknown{followed + "app.read", "app." + anyRest}
	for name, want := range map[string]bool{"app.a": true, "app.read": false, "other.a": false} {
		if got := u.MayHaveComputed(name); got != want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
