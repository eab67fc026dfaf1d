package agent

import (
	"errors"
	"fmt"

	"holdfast/internal/agent/builtin"
	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/control/pgservices"
	"holdfast/internal/control/server"
)

// newEngine returns the named engine, and its server as the proxies need it.
func (a *Agent) newEngine(opts engine.Options) (engine.Engine, server.Database, error) {
	switch a.cfg.Engine {
	case EnginePostgres:
		server, err := postgres.New(opts)
		if err != nil {
			return nil, nil, err
		}
		return server, &managed{Services: pgservices.New(server.Admin()), server: server, published: &a.published}, nil
	case EngineBuiltin:
		server, err := builtin.New(opts)
		if err != nil {
			return nil, nil, err
		}
		return server, server.Database(), nil
	default:
		return nil, nil, fmt.Errorf("this build has no engine %q", a.cfg.Engine)
	}
}

// Check is Validate, and also whether this host could run the server.
func (c Config) Check() error {
	if err := c.Validate(); err != nil || c.WithDefaults().Engine != EnginePostgres {
		return err
	}
	return errors.Join(postgres.CheckSettings(c.Settings), postgres.CheckPrograms(c.PGBin, c.WithDefaults().RunAs, c.Settings))
}
