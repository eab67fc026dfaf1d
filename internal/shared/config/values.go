package config

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
)

const hidden = "[hidden]"

// Secret is a value that is never printed or logged. A file gives it as
// "file:PATH", as "env:NAME", or in plain; Load reads the first two.
type Secret string

// Reveal returns the value itself.
func (s Secret) Reveal() string { return string(s) }

// Format hides the value from package fmt.
func (s Secret) Format(f fmt.State, _ rune) { _, _ = f.Write([]byte(hidden)) }

// LogValue hides the value from package slog.
func (s Secret) LogValue() slog.Value { return slog.StringValue(hidden) }

// MarshalJSON hides the value from package json.
func (s Secret) MarshalJSON() ([]byte, error) { return []byte(`"` + hidden + `"`), nil }

// resolve replaces a reference by the value that it refers to.
func (s *Secret) resolve(dir string) error {
	if path, ok := strings.CutPrefix(string(*s), "file:"); ok {
		raw, err := os.ReadFile(within(dir, path))
		if err != nil {
			return err
		}
		// Random bytes make a good secret. Text with zeros in it is UTF-16 that does not say so.
		text, err := obeyByteOrderMark(raw)
		if err != nil || utf8.Valid(text) && bytes.ContainsRune(text, 0) {
			return fmt.Errorf("the file %s is not in UTF-8; save it in that encoding", path)
		}
		if *s = Secret(bytes.TrimSpace(text)); *s == "" {
			return fmt.Errorf("the file %s is empty", path)
		}
	} else if name, ok := strings.CutPrefix(string(*s), "env:"); ok {
		if *s = Secret(os.Getenv(name)); *s == "" {
			return fmt.Errorf("the environment variable %s is not set", name)
		}
	}
	return nil
}

// Duration is written with its unit, as in "250ms" or "1m30s".
type Duration struct{ time.Duration }

// UnmarshalText refuses a bare number, whose unit would be a guess.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil || d.Duration < 0 {
		return fmt.Errorf(`%q is not a duration such as "500ms" or "10s"`, text)
	}
	return nil
}

// MarshalText is the inverse of UnmarshalText.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// Size is a number of bytes, written as in "64MiB", "1GB" or 4096.
type Size struct{ Bytes int }

// UnmarshalText reads a number with an optional unit.
func (s *Size) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || bytes.ContainsRune(text, ',') { // a comma may mark thousands or decimals
		return fmt.Errorf(`%q is not a size such as "512KiB" or "64MiB"`, text)
	}
	if n > 1<<50 {
		return errors.New("the size is too large")
	}
	s.Bytes = int(n)
	return nil
}

// MarshalText writes the size exactly, in the largest unit that divides it.
func (s Size) MarshalText() ([]byte, error) {
	n, units := s.Bytes, []string{"B", "KiB", "MiB", "GiB"}
	for n != 0 && n%1024 == 0 && len(units) > 1 {
		n, units = n/1024, units[1:]
	}
	return fmt.Appendf(nil, "%d%s", n, units[0]), nil
}
