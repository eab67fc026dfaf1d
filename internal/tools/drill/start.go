package drill

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"time"
)

// ParseStart returns a Load's StartAt for a Unix time in seconds. For "-" it
// returns one that writes a line to out, and then reads that time from in.
func ParseStart(text string, in io.Reader, out io.Writer) (func(context.Context) (time.Time, error), error) {
	if text == "-" {
		return func(ctx context.Context) (time.Time, error) { return askStart(ctx, in, out) }, nil
	}
	start, err := parseUnixTime(text)
	return func(context.Context) (time.Time, error) { return start, nil }, err
}

func askStart(ctx context.Context, in io.Reader, out io.Writer) (time.Time, error) {
	if _, err := fmt.Fprintln(out, "ready"); err != nil {
		return time.Time{}, err
	}
	// A read from a terminal cannot be interrupted, so it is left behind.
	var text string
	read := make(chan error, 1)
	go func() {
		_, err := fmt.Fscan(in, &text)
		read <- err
	}()
	select {
	case err := <-read:
		if err != nil {
			return time.Time{}, fmt.Errorf("read the start time: %w", err)
		}
		return parseUnixTime(text)
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	}
}

func parseUnixTime(text string) (time.Time, error) {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return time.Time{}, fmt.Errorf("the start time %q is not a Unix time in seconds", text)
	}
	return time.UnixMilli(int64(seconds * 1000)), nil
}
