package config

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"holdfast/internal/shared/control"
)

// level is shared by the loggers of the process, so that a reload reaches them all.
var level slog.LevelVar

// Logger returns the logger that the file asks for, and sets the process's log level.
func (f *File) Logger() *slog.Logger {
	_ = level.UnmarshalText([]byte(f.Log.Level)) // checked by Load
	options := &slog.HandlerOptions{Level: &level}
	logger := slog.New(slog.NewTextHandler(standardLog(), options))
	if f.Log.Format == "json" {
		logger = slog.New(slog.NewJSONHandler(standardLog(), options))
	}
	latestLogger.Store(logger)
	return logger
}

// Control returns what a proxy or a tool needs to reach the agents.
func (f *File) Control(logger *slog.Logger) control.ClientConfig {
	var nodes []string
	for _, n := range f.Nodes {
		nodes = append(nodes, n.Name)
	}
	return control.ClientConfig{
		Agents: f.AgentAddrs(), Nodes: nodes, Secret: f.Secret.Reveal(), Credential: f.Proxy.Credential.Reveal(),
		Name: f.Proxy.Name, Zone: f.Proxy.Zone, Routes: f.Routes, Badge: f.badge(), Logger: logger,
	}
}

// Reload reads the file again and hands it to apply, which must change nothing
// if it fails. The outcome is logged either way.
func Reload(path string, logger *slog.Logger, apply func(*File) error) error {
	f, err := Load(path)
	if err == nil {
		err = apply(f)
	}
	if err != nil {
		logger.Error("reload refused; the running configuration stays", "error", err)
		return err
	}
	f.Logger()
	logger.Info("configuration reloaded", "path", path)
	return nil
}

// ReloadOnHangup calls Reload at each SIGHUP until ctx ends. It returns at once.
func ReloadOnHangup(ctx context.Context, path string, logger *slog.Logger, apply func(*File) error) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for {
			select {
			case <-hangups:
				_ = Reload(path, logger, apply) // logged
			case <-ctx.Done():
				return
			}
		}
	}()
}

// Load reads the certificates. It returns nil if TLS is not configured.
func (t ClientTLS) Load(files Contents) (*tls.Config, error) {
	if t.Cert == "" {
		return nil, nil //nolint:nilnil // a nil configuration is how crypto/tls users say "none"
	}
	pair, err := files.keyPair(t.Cert, t.Key)
	if err != nil {
		return nil, fmt.Errorf("proxy.tls: %w", err)
	}
	cfg := &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12}
	if t.ClientCA != "" {
		cfg.ClientAuth = tls.VerifyClientCertIfGiven
		if cfg.ClientCAs, err = t.authorities(files); err != nil {
			return nil, err
		}
	}
	return cfg, nil
}

// Load reads the authorities. It returns nil unless the mode is "require" or
// "verify-full". The caller sets ServerName for each server.
func (t BackendTLS) Load(files Contents) (cfg *tls.Config, err error) {
	if t.Mode != "require" && t.Mode != "verify-full" {
		return nil, nil //nolint:nilnil // as in ClientTLS.Load
	}
	cfg = &tls.Config{MinVersion: tls.VersionTLS12, InsecureSkipVerify: t.Mode == "require"}
	if t.CA != "" {
		if cfg.RootCAs, err = files.authorities(t.CA); err != nil {
			return nil, fmt.Errorf("proxy.backend_tls.ca_file: %w", err)
		}
	}
	return cfg, nil
}

// PatroniAuthorities reads agent.patroni_ca_file. Without one it returns nil, for the system's.
func (a Agent) PatroniAuthorities() (pool *x509.CertPool, err error) {
	if a.PatroniCA == "" {
		return nil, nil
	}
	if pool, err = (Contents{}).authorities(a.PatroniCA); err != nil {
		return nil, fmt.Errorf("agent.patroni_ca_file: %w", err)
	}
	return pool, nil
}

func (c Contents) keyPair(certPath, keyPath string) (tls.Certificate, error) {
	cert, certErr := c.Read(certPath)
	key, keyErr := c.Read(keyPath)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}

func (c Contents) authorities(path string) (*x509.CertPool, error) {
	text, err := c.Read(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}
