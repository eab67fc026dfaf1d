//go:build !linux

package netloop

import (
	"errors"
	"time"
)

func cookieOf(int) (uint64, error) { return 0, errors.ErrUnsupported }

func kernelCounts(int) (read, written uint64, err error) { return 0, 0, errors.ErrUnsupported }

func readBeforeReset(int) (read uint64, known bool) { return 0, false }

func inputCame(int, uint64) time.Time { return time.Time{} }

func isUnix(int) bool { return false }

func hasInput(int) bool { return false }
