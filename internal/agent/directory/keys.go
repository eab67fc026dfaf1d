package directory

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/httpjson"
)

const (
	// keysLife is how long a key can admit anybody after the issuer has withdrawn it.
	keysLife = 30 * time.Second
	// keysGrace takes its place while the issuer does not answer.
	keysGrace = time.Hour
)

// keyring has the issuer's keys.
type keyring struct {
	rules   config.OAuth
	log     *slog.Logger
	latest  atomic.Pointer[keySet]
	reading singleflight.Group
}

type keySet struct {
	oidc.StaticKeySet
	read, tried time.Time
}

// toJudge returns the keys by which a token stands or falls. One that fits no key that is known is judged only by keys that have just been read.
func (k *keyring) toJudge(ctx context.Context, token string) (oidc.KeySet, error) {
	known, fits := k.latest.Load(), false
	if known != nil && time.Since(known.read) < keysGrace {
		_, err := known.VerifySignature(ctx, token)
		fits = err == nil
	}
	if fits && time.Since(known.tried) < keysLife {
		return known, nil
	}
	_, err, _ := k.reading.Do("", func() (any, error) { return nil, k.refresh() })
	if err != nil && !fits {
		return nil, err
	}
	return k.latest.Load(), nil
}

func (k *keyring) refresh() error {
	set := &keySet{read: time.Now(), tried: time.Now()}
	err := k.read(&set.StaticKeySet)
	if known := k.latest.Load(); err == nil {
		k.latest.Store(set)
	} else if known != nil {
		k.log.Warn("the issuer's keys cannot be read again", "read", known.read, "error", err)
		k.latest.Store(&keySet{known.StaticKeySet, known.read, set.tried})
	}
	return err
}

// read takes less than a login's patience, so that the earlier keys can still serve.
func (k *keyring) read(into *oidc.StaticKeySet) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience*7/8)
	defer cancel()
	secure, err := clientTLS(k.rules.CA, "")
	if err != nil {
		return err
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, Proxy: http.ProxyFromEnvironment}}
	defer client.CloseIdleConnections()
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, client), k.rules.Issuer)
	if err != nil {
		return err
	}
	var about oidc.ProviderConfig
	if err := provider.Claims(&about); err != nil {
		return err
	}
	var published struct{ Keys []json.RawMessage }
	if err := httpjson.Call(ctx, client, http.MethodGet, about.JWKSURL, nil, &published); err != nil {
		return err
	}
	if published.Keys == nil {
		return errors.New("the issuer's jwks_uri has no key set")
	}
	for _, text := range published.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(text) == nil && key.IsPublic() && key.Use != "enc" { // RFC 7517 has unknown kinds ignored
			into.PublicKeys = append(into.PublicKeys, key.Key)
		}
	}
	return nil
}
