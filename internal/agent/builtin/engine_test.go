package builtin_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"holdfast/internal/agent/builtin"
	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

func newEngine(t *testing.T) (*builtin.Server, engine.Options) {
	t.Parallel()
	opts := engine.Options{Dir: t.TempDir(), DataDir: t.TempDir(), Listen: testkit.Addr(testkit.Ports(t, 1)), AgentPassword: "secret", Exited: func() {}}
	s, err := builtin.New(opts)
	testkit.Must(t, err)
	s.Program = testkit.Binary(t)
	t.Cleanup(s.Close)
	return s, opts
}

func TestAFailedStartBlamesTheDataOnlyWhenItIsToBlame(t *testing.T) {
	s, opts := newEngine(t)
	ctx := testkit.LongContext(t)
	testkit.Must(t, s.Init(ctx))
	squatter, err := net.Listen("tcp", opts.Listen)
	testkit.Must(t, err)
	go func() {
		for conn, err := squatter.Accept(); err == nil; conn, err = squatter.Accept() {
			conn.Close()
		}
	}()
	if err := s.Start(ctx); !errors.Is(err, cluster.ErrNotTheData) {
		t.Errorf("with its port taken: %v", err)
	}
	testkit.Must(t, errors.Join(squatter.Close(), os.Truncate(filepath.Join(opts.DataDir, "store", "checkpoint"), 12)))
	if err := s.Start(ctx); err == nil || errors.Is(err, cluster.ErrNotTheData) {
		t.Errorf("with half a checkpoint: %v", err)
	}
	testkit.Must(t, s.Stop(ctx))
}

func TestOtherFilesAreLeftAlone(t *testing.T) {
	s, opts := newEngine(t)
	ctx, theirs := testkit.Context(t), filepath.Join(opts.DataDir, "store", "invoices.csv")
	testkit.Must(t, errors.Join(os.Mkdir(filepath.Dir(theirs), 0o700), os.WriteFile(theirs, nil, 0o600)))
	if _, err := s.Inspect(ctx); err == nil || s.Init(ctx) == nil {
		t.Error("the directory was taken for empty")
	}
	testkit.Must(t, os.Rename(theirs, filepath.Join(opts.DataDir, "store", "checkpoint"))) // as an interrupted copy leaves it
	_, err := s.Inspect(ctx)
	testkit.Must(t, errors.Join(err, s.Init(ctx)))
}
