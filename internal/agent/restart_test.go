package agent_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestAnAgentOutlivesARestartOnAPortInUseAndReloadsDuringOne(t *testing.T) {
	r := newRig(t, 18, local.Options{Configure: patient, NoRestart: true})
	r.Healthy(t)
	node := r.Standbys(t)[0]
	path := r.ConfigPath(node.Name)
	sound, err := os.ReadFile(path)
	testkit.Must(t, err)
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Must(t, err)
	defer taken.Close()
	f, err := config.Load(path)
	testkit.Must(t, err)
	self, err := f.Self()
	testkit.Must(t, err)
	testkit.Must(t, os.WriteFile(path, bytes.ReplaceAll(sound, []byte(self.Agent), []byte(taken.Addr().String())), 0o600))
	testkit.Must(t, syscall.Kill(node.AgentPID, syscall.SIGUSR2))
	r.awaitLog(node.Name, "restart refused", 1)

	testkit.Must(t, os.WriteFile(path, sound, 0o600))
	ctx, stop := context.WithCancel(r.ctx())
	var reloads sync.WaitGroup
	defer reloads.Wait()
	defer stop()
	reloads.Go(func() {
		for wait.Sleep(ctx, time.Millisecond) == nil && syscall.Kill(node.AgentPID, syscall.SIGHUP) == nil {
			continue
		}
	})
	testkit.Must(t, syscall.Kill(node.AgentPID, syscall.SIGUSR2))
	r.awaitLog(node.Name, "the agent has started", 2)
	stop()
	r.audit()
}
