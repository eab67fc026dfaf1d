package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DefaultPath is where the package installs the file.
const DefaultPath = "/etc/holdfast/holdfast.toml"

const byteOrderMark = "\uFEFF"

// Load reads and checks a file. Secrets are resolved, and relative paths are
// taken from the file's folder. An error lists every problem, one a line, and
// quotes no secret.
func Load(path string) (*File, error) {
	f, src, err := read(path)
	if err != nil {
		return nil, err
	}
	return f, src.report(f.check())
}

// LoadBase is Load for a file that only adds to a generated configuration, and
// so need not be complete.
func LoadBase(path string) (*File, error) {
	f, _, err := read(path)
	return f, err
}

func read(path string) (*File, *source, error) {
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, fmt.Errorf("read the configuration: %w", err)
	}
	// Windows editors write a byte order mark, and some write UTF-16.
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), raw)
	if err != nil || !utf8.Valid(text) {
		return nil, nil, fmt.Errorf("%s: the file is not in UTF-8; save it in that encoding", path)
	}
	src := &source{path: path, text: text}

	// A later format may have keys that would be reported as unknown.
	var header struct{ Version int }
	if toml.Unmarshal(text, &header) == nil && header.Version > Version {
		return nil, nil, src.report([]problem{{"version", fmt.Sprintf("format %d needs a newer holdfast; this one reads format %d", header.Version, Version)}})
	}
	f := Default()
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(f); err != nil {
		return nil, nil, src.explain(err)
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, nil, err
	}
	if err := src.report(f.resolve(dir)); err != nil {
		return nil, nil, err
	}
	return f, src, nil
}

// resolve reads secrets and makes paths absolute.
func (f *File) resolve(dir string) (problems []problem) {
	for _, s := range f.keys() {
		switch v := s.value.Addr().Interface().(type) {
		case *Secret:
			if err := v.resolve(dir); err != nil {
				problems = append(problems, problem{s.name, err.Error()})
			}
		case *string:
			if *v != "" && isPath(s.name) {
				*v = within(dir, *v)
			}
		}
	}
	if f.Agent.DataDir == "" {
		f.Agent.DataDir = filepath.Join(f.Agent.Dir, "data")
	}
	return problems
}

// isPath knows the keys that hold paths by the way they are named.
func isPath(key string) bool {
	return strings.HasSuffix(key, "_file") || strings.HasSuffix(key, "dir") || strings.HasSuffix(key, "_bin")
}

func within(dir, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dir, path)
}

// Marshal writes a file that Load reads back as f. It holds the secrets.
func (f *File) Marshal() ([]byte, error) { return toml.Marshal(f) }

// Self returns the Node that the agent of this file runs. Without agent.name,
// that is the one named as the host is.
func (f *File) Self() (Node, error) {
	name := f.Agent.Name
	if name == "" {
		host, err := os.Hostname()
		if err != nil {
			return Node{}, err
		}
		name, _, _ = strings.Cut(host, ".")
	}
	for _, n := range f.Nodes {
		if n.Name == name {
			return n, nil
		}
	}
	if len(f.Nodes) == 0 {
		return Node{}, errors.New("an agent needs a [[node]] section for each database server")
	}
	return Node{}, fmt.Errorf("no [[node]] is named %q; set agent.name to this host's node", name)
}
