package proxy

import (
	"crypto/tls"
	"errors"
	"fmt"
	"syscall"
	"time"

	"holdfast/internal/proxy/admin"
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
)

// hold is the longest that a statement waits for a primary. It is a promise, not a setting.
const hold = 10 * time.Second

const (
	// spareFiles are kept from clients, beyond the backends, for agents, HTTP and the console.
	spareFiles = 128
	// loginRoom is kept from sessions, so that a full proxy still takes cancel requests and admins.
	loginRoom = 64
)

// settings is a configuration with the files that it names read.
type settings struct {
	file       *config.File
	contents   config.Contents
	relay      relay.Config
	login      login.Config
	backendTLS *tls.Config
	sockets    int // that clients may take, logged in or not
}

func (p *Proxy) load(f *config.File, files config.Contents) (*settings, error) {
	c, limits := &f.Proxy, &f.Proxy.Limits
	s := &settings{
		file: f, contents: files,
		relay: relay.Config{
			Proxy:     control.ProxyNumber(p.admin.Name()),
			AuthorKey: p.credential.AuthorKey(),
			Zone:      c.Zone, Aliases: c.Aliases,
			ReplicaReads: c.ReplicaReads, AlwaysDelegates: c.BlockReads, ServesFew: !c.LightReads,
			RetakeUnprovenLocks: c.RetakeUnprovenLocks, SessionConsistency: c.Consistency == "session",
			ReplicaWait: c.ReplicaWait.Duration, StackDepth: max(1, c.StackDepth),
			Hold: hold, QueueTimeout: limits.QueueTimeout.Duration,
			MaxClients: limits.Clients, MaxMessage: limits.Message.Bytes,
			MaxSettings: limits.Settings, MaxStatements: limits.Statements, BackendStatements: limits.BackendStatements,
			MaxJournal: limits.Journal.Bytes, MaxJournals: limits.Journals.Bytes, MaxMemory: limits.Memory.Bytes,
		},
		login: login.Config{
			Roles: p.admin.Role, Ask: world{p}.askRole, Reveal: p.agents.Reveal, Renew: p.agents.Renew, IsConsole: admin.IsConsole, Denied: admin.Denied,
			Timeout: limits.LoginTimeout.Duration, Secret: p.credential.Salts(), Aliases: c.Aliases,
		},
	}
	for _, q := range c.Quotas {
		least, most, weight := q.Values()
		s.relay.Quotas = append(s.relay.Quotas, pool.Rule{
			User: q.User, Database: q.Database, Quota: pool.Quota{Least: float64(least) / 100, Most: float64(most) / 100, Weight: weight},
		})
	}
	err := errors.Join(f.ProxySecrets(), s.fitFileLimit())
	if err != nil {
		return nil, err
	}
	if s.login.TLS, err = c.TLS.Load(files); err != nil {
		return nil, err
	}
	if s.backendTLS, err = c.BackendTLS.Load(files); err != nil {
		return nil, err
	}
	if s.login.Balancers, err = c.Balancers(); err != nil {
		return nil, err
	}
	s.login.Rules, err = ReadRules(c, files)
	return s, err
}

// ReadRules returns the access rules, if a proxy can enforce all that apply to it.
func ReadRules(c *config.Proxy, files config.Contents) (login.Rules, error) {
	rules, err := login.ReadRules(c.HBA, files.Read)
	if err == nil && c.UnixSocketDir != "" {
		err = rules.CheckLocal()
	}
	if err != nil {
		return nil, fmt.Errorf("proxy.hba_file: %w", err)
	}
	return rules, nil
}

// fitFileLimit keeps clients from taking the descriptors that a failover needs.
func (s *settings) fitFileLimit() error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	files := int(min(limit.Cur, 1<<30))
	s.sockets = files - min(s.file.Backends+spareFiles, files/2)
	s.relay.MaxClients = min(s.relay.MaxClients, s.sockets-loginRoom)
	return nil
}

// reload applies a new configuration without disturbing any session.
func (p *Proxy) reload(f *config.File) error {
	p.reloading.Lock()
	defer p.reloading.Unlock()
	old := p.current.Load().file
	credential, err := f.ProxyCredential()
	if err != nil {
		return err
	}
	f.ForgetAgentSecrets()
	for key, same := range map[string]bool{
		"proxy.credential": credential.SameKeys(p.credential), "proxy.name": f.Proxy.Name == old.Proxy.Name, "proxy.listen": f.Proxy.Listen == old.Proxy.Listen,
		"proxy.zone": f.Proxy.Zone == old.Proxy.Zone, "proxy.http": f.Proxy.HTTP == old.Proxy.HTTP, "proxy.reuse_port": f.Proxy.ReusePort == old.Proxy.ReusePort,
		"proxy.unix_socket_dir": f.Proxy.UnixSocketDir == old.Proxy.UnixSocketDir,
	} {
		if !same {
			return fmt.Errorf("%s cannot change without a restart", key)
		}
	}
	s, err := p.load(f, config.Contents{})
	if err == nil {
		err = p.agents.Reconfigure(f.Control(p.log))
	}
	if err != nil {
		return err
	}
	p.current.Store(s)
	p.admin.Reconfigure(f)
	p.acceptor.Reload(s.login)
	p.order(func() { p.relay.Reconfigure(s.relay) })
	return p.passAliasesOn()
}
