package directory

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"

	"holdfast/internal/shared/login"
)

// algorithms are all that use a public key. An issuer's description lists only those of its ID tokens.
var algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}

// discovery is what a rule may add to an issuer, to name its description.
var discovery = regexp.MustCompile(`/\.well-known/[^/]+`)

// checkToken takes a JWT that the issuer has signed for the audience and the rule's scope, that has not expired, and whose claim names the role.
func (j *Judge) checkToken(ctx context.Context, user string, claim login.Claim) error {
	c, text := &j.rules.OAuth, string(claim.Secret)
	if c.Issuer == "" {
		return refuse("agent.logins.oauth has no issuer")
	}
	if wanted := discovery.ReplaceAllString(claim.Issuer, ""); wanted != "" && strings.TrimSuffix(wanted, "/") != strings.TrimSuffix(c.Issuer, "/") {
		return refuse("the rule's issuer %.200q is not that of agent.logins.oauth", wanted)
	}
	keys, err := j.keys.toJudge(ctx, text)
	if err != nil {
		return err
	}
	token, err := oidc.NewVerifier(c.Issuer, keys, &oidc.Config{ClientID: c.Audience, SupportedSigningAlgs: algorithms}).Verify(ctx, text)
	if err != nil {
		return refuse("%.200s", err)
	}
	var claims map[string]any
	if err := token.Claims(&claims); err != nil {
		return refusal{err}
	}
	name := cmp.Or(c.RoleClaim, "sub")
	if roles, _ := claims[name].([]any); claims[name] != user && !slices.Contains(roles, any(user)) {
		return refuse("the token's claim %q does not name the role", name)
	}
	for scope := range strings.FieldsSeq(claim.Scope) {
		if !grants(claims["scope"], scope) && !grants(claims["scp"], scope) {
			return refuse("the token lacks the scope %.200q", scope)
		}
	}
	return nil
}

// grants takes a claim that lists scopes, as an array or with spaces between them.
func grants(claim any, scope string) bool {
	list, _ := claim.([]any)
	text, _ := claim.(string)
	return slices.Contains(list, any(scope)) || slices.Contains(strings.Fields(text), scope)
}
