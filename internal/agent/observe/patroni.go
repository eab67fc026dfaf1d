package observe

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"holdfast/internal/shared/httpjson"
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
	Slots          map[string]any `json:"slots"`
	// Older names of Slots.
	PermanentSlots            map[string]any `json:"permanent_slots"`
	PermanentReplicationSlots map[string]any `json:"permanent_replication_slots"`
}

// slotLists gives the permanent slots by key. Patroni goes by the first key that lists any, so
// the removal of a slot can bring the next into force. All of them therefore count.
func (c dynamicConfig) slotLists() map[string]map[string]any {
	return map[string]map[string]any{"permanent_replication_slots": c.PermanentReplicationSlots, "permanent_slots": c.PermanentSlots, "slots": c.Slots}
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
	var c dynamicConfig
	err := a.callPatroni(ctx, http.MethodGet, nil, &c)
	if err == nil {
		a.dynamic.Store(&c)
	} else if a.dynamic.Load() == nil && ctx.Err() == nil {
		a.patroniErr.Store(new(err.Error()))
	}
}

// callPatroni reads or changes its configuration.
func (a *Agent) callPatroni(ctx context.Context, method string, request, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, patroniLimit)
	defer cancel()
	api, err := url.Parse(a.self.PatroniURL)
	if err != nil {
		return err
	}
	if user, password, given := strings.Cut(a.cfg.PatroniLogin, ":"); given {
		api.User = url.UserPassword(user, password)
	}
	err = httpjson.Call(ctx, a.patroniClient, method, api.JoinPath("config").String(), request, reply)
	if refusal, ok := errors.AsType[*httpjson.Refusal](err); ok { // its text is a page of HTML
		return fmt.Errorf("%s /config: %d %s", method, refusal.Status, http.StatusText(refusal.Status))
	}
	return err
}
