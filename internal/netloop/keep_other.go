//go:build !linux

package netloop

import "errors"

func cookieOf(int) (uint64, error) { return 0, errors.ErrUnsupported }

func kernelCounts(int) (read, written uint64, err error) { return 0, 0, errors.ErrUnsupported }
