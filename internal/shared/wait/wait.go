// Package wait has the ways in which goroutines wait for time to pass, and for each other.
package wait

import (
	"context"
	"time"
)

// Sleep returns early if ctx ends. Its error is that of ctx.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}

// Nudge wakes the goroutine that waits on a channel of capacity one, without blocking.
func Nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
