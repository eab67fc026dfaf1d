//go:build !linux

package engine

import "syscall"

// ChildAttributes keeps a child from the terminal's signals, so that its parent
// decides the order of stopping.
func ChildAttributes(syscall.Signal) *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
