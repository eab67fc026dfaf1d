package server

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/httpjson"
)

func TestAnotherVersionOfTheProtocolIsRefusedByName(t *testing.T) {
	for name, agent := range map[string]http.Handler{"this release": New(Config{}), "an older one": http.NotFoundHandler()} {
		w := httptest.NewRecorder()
		agent.ServeHTTP(w, httptest.NewRequest(http.MethodPost, control.PathPrefix+"1/"+control.PathStatus, nil))
		if err := control.Explain(httpjson.RefusalOf(w.Result())); !errors.Is(err, control.ErrWrongVersion) || !strings.Contains(err.Error(), "version "+control.Version) {
			t.Errorf("an agent of %s gives %v", name, err)
		}
	}
}
