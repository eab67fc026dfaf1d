package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// serversFile has the addresses of the cluster's servers, one a line, so that every copy knows where its source runs. A trial keeps its source's.
const serversFile = "holdfast.servers"

// ErrSourceUnknown is for the database of a plain server, or of an earlier release.
var ErrSourceUnknown = errors.New("the database does not say where its source runs")

func (s *Server) noteServers(record cluster.Record) error {
	var text strings.Builder
	for _, member := range record.Members {
		text.WriteString(member.SQLAddr + "\n")
	}
	if old, _ := os.ReadFile(s.DataPath(serversFile)); record.Trial || string(old) == text.String() {
		return nil
	}
	return s.Tools.Write(s.DataPath(serversFile), []byte(text.String()))
}

// CheckSourceGone fails if a server answers at an address of the cluster that the database came from. It needs no login, since the secret may differ.
// route returns the address to dial, or "" to leave one out.
func CheckSourceGone(ctx context.Context, opts engine.Options, route func(addr string) string) error {
	s, err := forCommand(opts)
	if err != nil {
		return err
	}
	text, err := os.ReadFile(s.DataPath(serversFile))
	if errors.Is(err, fs.ErrNotExist) {
		return ErrSourceUnknown
	} else if err != nil {
		return err
	}
	var asking errgroup.Group
	for addr := range strings.FieldsSeq(string(text)) {
		host, port, err := net.SplitHostPort(route(addr))
		if err != nil {
			continue
		}
		asking.Go(func() error {
			// It exits with 1 for a server that is starting or stopping.
			if err := s.Tools.Command(ctx, "pg_isready", "-h", host, "-p", port, "-U", engine.AgentRole, "-d", "postgres").Run(); err != nil && !pgnode.Refused(err) {
				return ctx.Err()
			}
			return fmt.Errorf("the cluster that this database came from still answers at %s, and a replacement would spoil its restores and take its subscriptions' rows; "+
				"stop it for good, or say --trial; if that server is another's by now, delete its line from %s", addr, s.DataPath(serversFile))
		})
	}
	return asking.Wait()
}
