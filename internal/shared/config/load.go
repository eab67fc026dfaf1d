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

// These two are kept apart in File.unread, since a host may have either.
const keySecret, keyCredential = "secret", "proxy.credential"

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
	if err != nil {
		return nil, err
	}
	return f, errors.Join(f.ProxySecrets(), f.agentSecrets())
}

func read(path string) (*File, *source, error) {
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, fmt.Errorf("read the configuration: %w", err)
	}
	f, src, err := decode(path, raw)
	if err != nil {
		return nil, nil, err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, nil, err
	}
	f.resolve(src, dir)
	if err := f.unread[keySecret]; err != nil && f.Proxy.Credential == "" {
		return nil, nil, errors.Join(err, f.unread[keyCredential])
	}
	return f, src, nil
}

// obeyByteOrderMark is for Windows editors, which write one, and some of which write UTF-16.
func obeyByteOrderMark(raw []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), raw)
	return text, err
}

func decode(path string, raw []byte) (*File, *source, error) {
	text, err := obeyByteOrderMark(raw)
	if err != nil || !utf8.Valid(text) {
		return nil, nil, fmt.Errorf("%s: the file is not in UTF-8; save it in that encoding", path)
	}
	src := &source{path: path, text: text}

	// A later format may have keys that would be reported as unknown.
	var header struct{ Version int }
	if toml.Unmarshal(text, &header) == nil && header.Version > Version {
		return nil, nil, src.report([]problem{{"version", fmt.Errorf("format %d needs a newer holdfast; this one reads format %d", header.Version, Version)}})
	}
	f := Default()
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(f); err != nil {
		return nil, nil, src.explain(err)
	}
	return f, src, nil
}

// resolve reads secrets and makes paths absolute.
func (f *File) resolve(src *source, dir string) {
	f.unread = map[string]error{}
	for _, s := range f.keys() {
		switch v := s.value.Addr().Interface().(type) {
		case *Secret:
			if err := v.resolve(dir); err != nil {
				table, _, _ := strings.Cut(s.name, ".")
				if s.name == keyCredential {
					table = s.name
				}
				*v, f.unread[table] = "", errors.Join(f.unread[table], src.report([]problem{{s.name, err}}))
			}
		case *string:
			if *v != "" && isPath(s.name) {
				*v = within(dir, *v)
			}
		}
	}
	f.findCredential(dir)
	if f.Agent.DataDir == "" {
		f.Agent.DataDir = filepath.Join(f.Agent.Dir, "data")
	}
}

// ProxySecrets fails if a secret that only a proxy needs could not be read.
func (f *File) ProxySecrets() error { return f.unread["proxy"] }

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
// that is the one named as the host is. It also fails if a secret that only an
// agent needs could not be read.
func (f *File) Self() (Node, error) {
	node, err := f.self()
	return node, errors.Join(err, f.RequireSecret(), f.agentSecrets())
}

// IsNode tells whether this host is one of Nodes.
func (f *File) IsNode() bool {
	_, err := f.self()
	return err == nil
}

func (f *File) agentSecrets() error { return errors.Join(f.unread["agent"], f.unread["etcd"]) }

func (f *File) self() (Node, error) {
	name, short := f.Agent.Name, f.Agent.Name
	if name == "" {
		var err error
		if name, err = os.Hostname(); err != nil {
			return Node{}, err
		}
		short, _, _ = strings.Cut(name, ".")
	}
	for _, wanted := range []string{name, short} {
		for _, n := range f.Nodes {
			if strings.EqualFold(n.Name, wanted) {
				return n, nil
			}
		}
	}
	if len(f.Nodes) == 0 {
		return Node{}, errors.New("an agent needs a [[node]] section for each database server")
	}
	return Node{}, fmt.Errorf("no [[node]] is named %q; set agent.name to this host's node", short)
}
