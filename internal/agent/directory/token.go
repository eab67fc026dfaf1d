package directory

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
)

// checkToken takes a JWT that the issuer has signed for the audience, that has not expired, and whose claim names the role.
func (j *Judge) checkToken(ctx context.Context, user, text string) error {
	c := &j.rules.OAuth
	if c.Issuer == "" {
		return refuse("agent.logins.oauth has no issuer")
	}
	verifier, err := j.discover(ctx)
	if err != nil {
		return err
	}
	token, err := verifier.Verify(ctx, text)
	if err != nil {
		return cmp.Or(ctx.Err(), refuse("%.200s", err))
	}
	var claims map[string]any
	if err := token.Claims(&claims); err != nil {
		return refusal{err}
	}
	name := cmp.Or(c.RoleClaim, "sub")
	if roles, _ := claims[name].([]any); claims[name] != user && !slices.Contains(roles, any(user)) {
		return refuse("the token's claim %q does not name the role", name)
	}
	return nil
}

// discover reads the issuer's description until that has once succeeded. The verifier keeps its keys, and fetches them again for one that it lacks.
func (j *Judge) discover(ctx context.Context) (*oidc.IDTokenVerifier, error) {
	if known := j.verifier.Load(); known != nil {
		return known, nil
	}
	c := &j.rules.OAuth
	secure, err := clientTLS(c.CA, "")
	if err != nil {
		return nil, err
	}
	client := &http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: secure, Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, client), c.Issuer)
	if err != nil {
		return nil, err
	}
	j.verifier.CompareAndSwap(nil, provider.Verifier(&oidc.Config{ClientID: c.Audience}))
	return j.verifier.Load(), nil
}
