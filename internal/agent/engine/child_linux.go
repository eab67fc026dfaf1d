package engine

import "syscall"

// ChildAttributes keeps a child from the terminal's signals, so that its parent
// decides the order of stopping, and sends it a signal if the parent is killed.
func ChildAttributes(onOrphan syscall.Signal) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: onOrphan}
}
