package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/local"
)

// bench is the cluster that all programs share.
type bench struct {
	options
	dir      string
	cluster  cluster
	ports    atomic.Int32 // given to programs
	children sync.WaitGroup
	// gate is locked to keep every program's next message from the proxies.
	gate sync.RWMutex
}

func (b *bench) start(ctx context.Context) (err error) {
	if b.dir, err = os.MkdirTemp("", "holdfast-"); err != nil {
		return err
	}
	if err := os.Chmod(b.dir, 0o755); err != nil {
		return err
	}
	b.cluster = cluster{binary: b.holdfast, dir: filepath.Join(b.dir, "cluster")}
	return b.cluster.start(ctx, b.options)
}

// stop follows the end of the context, which ends the programs.
func (b *bench) stop() {
	b.children.Wait()
	if b.cluster.up != nil {
		b.cluster.up.Stop()
		logs, _ := filepath.Glob(filepath.Join(b.cluster.dir, "logs/*"))
		for _, path := range logs {
			text, _ := os.ReadFile(path)
			b.save(filepath.Base(path), string(text))
		}
	}
	os.RemoveAll(b.dir)
}

func (b *bench) save(name, text string) {
	if err := os.WriteFile(filepath.Join(b.out, name), []byte(text), 0o644); err != nil {
		log.Print(err)
	}
}

func execute(ctx context.Context, server url.URL, statements ...string) error {
	conn, err := pgx.Connect(ctx, server.String())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, sql := range statements {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return err
		}
	}
	return nil
}

// newSite makes an ordinary role, and its database, for a program that will connect to addr.
func (b *bench) newSite(ctx context.Context, p program, name, addr string) (*site, error) {
	s := &site{
		bench: b, program: p, name: name, dir: filepath.Join(b.dir, name), password: rand.Text(),
		listen: b.newAddress(),
		ledger: newLedger(),
	}
	s.db = url.URL{Scheme: "postgresql", User: url.UserPassword(name, s.password), Host: addr, Path: name, RawQuery: "sslmode=disable"}
	if err := os.Mkdir(s.dir, 0o755); err != nil {
		return nil, err
	}
	var err error
	if s.log, err = os.Create(filepath.Join(b.out, name+".log")); err != nil {
		return nil, err
	}
	return s, execute(ctx, b.cluster.proxies()[0],
		fmt.Sprintf("create role %s login password '%s'", name, s.password),
		fmt.Sprintf("create database %s owner %[1]s", name))
}

func (b *bench) newAddress() string {
	return fmt.Sprint("127.0.0.1:", b.port+local.PortSpan+int(b.ports.Add(1)))
}
