package effects

import "testing"

func TestWhichTextsMayNameADomain(t *testing.T) {
	types := []object{{Schema: "shop"}}
	for text, want := range map[string]bool{
		`select id from users`: false,
		`select users.email, "u"."email" as users_email from users`: false,
		`select u.email from shop_3.users u`:                        false,
		`select $1::email`:                                          true,
		`select $1::"EMAIL"`:                                        true,
		`select $1::_email`:                                         true,
		`select $1::Shop.Email`:                                     true,
		`select $1::"shop"/* */."email"`:                            true,
		`select $1::shop . email`:                                   true,
		`select u.email, email 'a' from users u`:                    true,
		`select * from f() t("a."email)`:                            true,
		`select $1::U&"\0065mail"`:                                  true,
		`select 'é'`:                                                true,
	} {
		if got := mayNameType([]byte(text), "email", types); got != want {
			t.Errorf("%s: %t", text, got)
		}
	}
	if !mayNameType([]byte(`select $1::"e mail"`), "e mail", types) {
		t.Error("a name of two words is missed")
	}
}
