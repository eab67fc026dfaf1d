//go:build !amd64

package loggate

import "golang.org/x/sys/unix"

// The system call behind the C library's rename, and which of its arguments is the old name.
const renameCall, renameSource = unix.SYS_RENAMEAT, 1
