package observe

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	patroniInterval = time.Second
	patroniLimit    = 3 * time.Second
)

// dynamicConfig is the part of Patroni's cluster-wide configuration that the
// promises rest on. Patroni takes its switches as booleans, numbers or words.
type dynamicConfig struct {
	Synchronous    any            `json:"synchronous_mode"`
	Strict         any            `json:"synchronous_mode_strict"`
	StandbyCluster map[string]any `json:"standby_cluster"`
}

func isOn(value any, others ...string) bool {
	return slices.Contains(append(others, "true", "on", "yes", "1"), strings.ToLower(fmt.Sprint(value)))
}

// unsafe says how the configuration breaks a promise, or returns "".
func (c dynamicConfig) unsafe() string {
	switch {
	case !isOn(c.Synchronous, "quorum"):
		return "Patroni's synchronous_mode is off, so a failover can lose acknowledged commits; set it with 'patronictl edit-config'"
	case !isOn(c.Strict):
		return "Patroni's synchronous_mode_strict is off, so commits stop waiting when no standby is up; set it with 'patronictl edit-config'"
	case len(c.StandbyCluster) > 0:
		return "this is a Patroni standby cluster, which has no primary"
	}
	return ""
}

// askPatroni keeps the last answer if there is no new one. A Patroni that is
// away changes nothing on its server.
func (a *Agent) askPatroni(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patroniLimit)
	defer cancel()
	var c dynamicConfig
	err := call(ctx, a.patroniClient, http.MethodGet, strings.TrimSuffix(a.self.PatroniURL, "/")+"/config", nil, &c)
	if err == nil {
		a.dynamic.Store(&c)
	} else if a.dynamic.Load() == nil && ctx.Err() == nil {
		a.patroniErr.Store(new(err.Error()))
	}
}

func call(ctx context.Context, client *http.Client, method, url string, body, reply any) error {
	var text []byte
	if body != nil {
		var err error
		if text, err = json.Marshal(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(string(text)))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", request.URL.Redacted(), response.Status)
	}
	return json.NewDecoder(response.Body).Decode(reply)
}
