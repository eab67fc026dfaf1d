package loggate

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"unsafe"
)

// The tests with a real server are in package postgres.

func TestOnlyTheEndOfATitleTellsOfAWait(t *testing.T) {
	for title, want := range map[string]string{
		"postgres: db1: app app 10.0.0.1(5) COMMIT waiting for 1/A0":                 "1/A0",
		"postgres: db1: x waiting for 0/1 app [local] INSERT waiting for 0/0F000000": "0/F000000",
		"postgres: db1: x waiting for 0/1 app [local] SELECT":                        "",
		"postgres: db1: startup waiting for 000000020000000000000003":                "",
		"postgres: db1: autovacuum worker x waiting for 0/0":                         "",
		"postgres: db1: app app [local] UPDATE waiting":                              "",
	} {
		if position, waits := awaitedPosition([]byte(title)); waits != (want != "") || waits && position.String() != want {
			t.Errorf("%s: %v, %t", title, position, waits)
		}
	}
}

func TestOnlySettingsThatHideALineAreAmended(t *testing.T) {
	for _, c := range [][3]string{
		{"log_destination", "", "stderr"}, {"log_destination", "Syslog", "syslog,stderr"}, {"log_destination", "syslog, JSONlog", "syslog, JSONlog"},
		{"log_min_messages", "LOG", "warning"}, {"log_min_messages", "debug1", "debug1"}, {"log_min_messages", "info, backend:error", "warning"},
		{"Update_Process_Title", "0", "on"}, {"log_replication_commands", "True", "True"}, {"log_min_error_statement", "panic", "panic"},
	} {
		if got := Amend(c[0], c[1]); got != c[2] {
			t.Errorf("%s = %q gives %q", c[0], c[1], got)
		}
	}
}

// This process stands for another standby's sender.
func TestANewSenderWaitsForACountThatMayHaveMetItsFormerOne(t *testing.T) {
	type variables struct {
		command            *byte
		holdoffs, database uint32
		sender, exiting    bool
	}
	v := &variables{command: unsafe.StringData(`START_REPLICATION SLOT "` + SlotPrefix + `b" 0/1`), holdoffs: 1, sender: true}
	var pinner runtime.Pinner
	pinner.Pin(v)
	defer pinner.Unpin()
	at := func(field unsafe.Pointer) uint64 { return uint64(uintptr(field)) }
	self := process{os.Getpid(), symbols{
		commandText: at(unsafe.Pointer(&v.command)), holdoffs: at(unsafe.Pointer(&v.holdoffs)),
		isSender: at(unsafe.Pointer(&v.sender)), isExiting: at(unsafe.Pointer(&v.exiting)), myDatabase: at(unsafe.Pointer(&v.database)),
	}}
	former := exec.Command("true")
	if err := former.Run(); err != nil {
		t.Fatal(err)
	}
	s := senders{latest: map[string]*os.Process{SlotPrefix + "b": former.Process, SlotPrefix + "c": handle(self.pid)}}
	over, err := s.holdStart(self, []byte("postgres: walsender holdfast_agent 10.0.0.2(40000) START_REPLICATION"))
	if over == nil || over(0) {
		t.Fatalf("it is not held (%v)", err)
	}
	if v.holdoffs = 0; !over(0) {
		t.Error("it is held after the count")
	}
}

func TestAGateThatCannotReadItsServerStandsAsideAndSaysSo(t *testing.T) {
	server := exec.Command("bash", "-c", `exec -a 'postgres: x' bash -c 'cd /nowhere; read'`)
	server.SysProcAttr = &syscall.SysProcAttr{}
	launch, err := Prepare(server)
	if err != nil {
		t.Fatal(err)
	}
	defer launch.Close()
	input, _ := launch.Cmd.StdinPipe()
	output, _ := launch.Cmd.StderrPipe()
	if err := launch.Cmd.Start(); err != nil {
		t.Fatal(err)
	}
	pid, err := launch.Postmaster(t.Context())
	log := bufio.NewScanner(output)
	for _, want := range []string{"does not export MyProc", "cd: /nowhere"} {
		if log.Scan(); !strings.Contains(log.Text(), want) {
			t.Errorf("the log has %q in place of %q", log.Text(), want)
		}
	}
	if lack := Tend(pid); err != nil || !strings.Contains(lack, "cannot work on this host") {
		t.Errorf("the agent would say %q (%v)", lack, err)
	}
	if err := errors.Join(input.Close(), launch.Cmd.Wait()); err != nil {
		t.Error(err)
	}
}
