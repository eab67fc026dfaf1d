package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/minidb"
)

func init() {
	register(command{
		name:    "db",
		summary: "Run one node of the built-in database",
		usage:   "--dir DIR [--listen HOST:PORT]",
		help: `
The built-in database stands in for PostgreSQL in demos and tests. It runs a
subset of SQL and keeps its tables in memory. Do not use it in production.

An agent whose engine is builtin runs this command for you. To run a server by
itself, set PGPASSWORD and name a new directory: it gets the database app and
the user postgres with that password.`,
		setup: setupDB,
	})
}

func setupDB(flags *flag.FlagSet) func(context.Context, []string) error {
	var config minidb.Config
	flags.StringVar(&config.Dir, "dir", "", "the data directory `DIR`")
	flags.StringVar(&config.Listen, "listen", "127.0.0.1:5432", "the `HOST:PORT` to listen on")
	flags.IntVar(&config.MaxConnections, "max-connections", 1000, "the most clients at once")
	keep := flags.Uint("keep-log", 512, "`MB` of log to keep for lagging standbys and commits in doubt")
	cert := flags.String("cert", "", "a certificate `FILE`, to offer TLS")
	key := flags.String("key", "", "that certificate's key `FILE`")
	return func(ctx context.Context, _ []string) (err error) {
		if config.Dir == "" {
			return usageError("--dir is required")
		}
		if *cert != "" {
			if config.TLS, err = minidb.ServerTLS(*cert, *key); err != nil {
				return err
			}
		}
		if config.Dir, err = filepath.Abs(config.Dir); err != nil {
			return err
		}
		if _, err := minidb.ReadIdentity(config.Dir); errors.Is(err, os.ErrNotExist) {
			if err := createStandalone(config.Dir); err != nil {
				return err
			}
		}
		if err := os.Chdir(config.Dir); err != nil { // as PostgreSQL does, so that tools find the server by its directory
			return err
		}
		config.KeepLog = uint64(*keep) << 20
		return minidb.Serve(ctx, config)
	}
}

func createStandalone(dir string) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and holds no built-in database", dir)
	}
	password := os.Getenv("PGPASSWORD")
	if password == "" {
		return usageError(dir + " holds no database; set PGPASSWORD to create one with that password")
	}
	id := minidb.NewIdentity(engine.Database, map[string]string{engine.Superuser: password})
	id.Standalone = true
	return minidb.Create(dir, id)
}
