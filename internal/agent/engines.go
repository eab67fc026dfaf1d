package agent

import (
	"errors"
	"fmt"

	"holdfast/internal/agent/builtin"
	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/control"
	"holdfast/internal/control/pgservices"
)

// newEngine returns the named engine, and its server as the proxies need it.
func newEngine(name string, opts engine.Options) (engine.Engine, control.Database, error) {
	switch name {
	case EnginePostgres:
		server, err := postgres.New(opts)
		if err != nil {
			return nil, nil, err
		}
		return server, pgservices.New(server.Admin()), nil
	case EngineBuiltin:
		server, err := builtin.New(opts)
		if err != nil {
			return nil, nil, err
		}
		return server, server.Database(), nil
	default:
		return nil, nil, fmt.Errorf("this build has no engine %q", name)
	}
}

// Check is Validate, and also whether this host could run the server.
func (c Config) Check() error {
	if err := c.Validate(); err != nil || c.WithDefaults().Engine != EnginePostgres {
		return err
	}
	return errors.Join(postgres.CheckSettings(c.Settings), postgres.CheckPrograms(c.PGBin, c.WithDefaults().RunAs, c.Settings))
}
