package proxy

import (
	"crypto/tls"
	"fmt"
	"os"
	"time"

	"holdfast/internal/config"
	"holdfast/internal/login"
	"holdfast/internal/relay"
)

// hold is the longest that a statement waits for a primary. It is a promise, not a setting.
const hold = 10 * time.Second

// settings is a configuration with the files that it names read.
type settings struct {
	file       *config.File
	relay      relay.Config
	login      login.Config
	backendTLS *tls.Config
}

func (p *Proxy) load(f *config.File) (*settings, error) {
	c, limits := &f.Proxy, &f.Proxy.Limits
	s := &settings{
		file: f,
		relay: relay.Config{
			ReplicaReads: c.ReplicaReads, SessionConsistency: c.Consistency == "session",
			ReplicaWait: c.ReplicaWait.Duration, StackDepth: max(1, c.StackDepth),
			Hold: hold, QueueTimeout: limits.QueueTimeout.Duration,
			MaxClients: limits.Clients, MaxMessage: limits.Message.Bytes,
			MaxSettings: limits.Settings, MaxStatements: limits.Statements, BackendStatements: limits.BackendStatements,
			MaxJournal: limits.Journal.Bytes, MaxJournals: limits.Journals.Bytes,
		},
		login: login.Config{Roles: p.agents.Role, Timeout: limits.LoginTimeout.Duration, Secret: p.identity.Password("salts")},
	}
	var err error
	if s.login.TLS, err = c.TLS.Load(); err != nil {
		return nil, err
	}
	if s.backendTLS, err = c.BackendTLS.Load(); err != nil || c.HBA == "" {
		return s, err
	}
	text, err := os.ReadFile(c.HBA)
	if err == nil {
		s.login.Rules, err = login.ParseRules(string(text))
	}
	if err != nil {
		return nil, fmt.Errorf("proxy.hba_file: %w", err)
	}
	return s, nil
}
