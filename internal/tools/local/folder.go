package local

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"holdfast/internal/shared/config"
)

const (
	recordFile    = "local.json"
	infoFile      = "cluster.json"
	recordVersion = 1
)

// record is what outlasts a run.
type record struct {
	Version  int    `json:"version"`
	Engine   string `json:"engine"`
	PGBin    string `json:"pg_bin,omitempty"`
	Port     int    `json:"port"`
	Nodes    []int  `json:"nodes"`               // node n is called dbN
	Etcd     int    `json:"etcd_nodes"`          // nodes up to this number embed etcd
	LastNode int    `json:"last_node,omitempty"` // so that the number of a removed node is not used again
	Zones    int    `json:"zones,omitempty"`
	Regions  int    `json:"regions,omitempty"`
	// PerRegion is how many nodes each region began with. Later nodes are dealt into them, and Etcd counts within each.
	PerRegion int    `json:"nodes_per_region,omitempty"`
	Secret    string `json:"secret"`
	Password  string `json:"password"`
}

// openRecord reads the folder's record, or makes one that is not yet saved.
func openRecord(o Options) (record, error) {
	path := filepath.Join(o.Dir, recordFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return newRecord(o)
	}
	if err != nil {
		return record{}, err
	}
	var r record
	err = json.Unmarshal(text, &r)
	switch {
	case r.Version > recordVersion:
		return r, fmt.Errorf("%s has format %d, which needs a newer holdfast", path, r.Version)
	case err != nil:
		return r, fmt.Errorf("%s is damaged: %w", path, err)
	case r.Version < 1 || len(r.Nodes) == 0 || r.Secret == "":
		return r, fmt.Errorf("%s was not written by holdfast up", path)
	case !r.hasData(o.Dir):
		return newRecord(o) // the first start failed early, perhaps over these very choices
	case o.Engine != "" && o.Engine != r.Engine:
		return r, fmt.Errorf("%s holds a cluster of the %s engine, not %s", o.Dir, r.Engine, o.Engine)
	case o.Regions != 0 && o.Regions != r.Regions:
		return r, fmt.Errorf("%s holds a cluster with %d regions, not %d", o.Dir, r.Regions, o.Regions)
	}
	r.PGBin, r.Port, r.Zones = cmp.Or(o.PGBin, r.PGBin), o.Port, cmp.Or(o.Zones, r.Zones)
	return r, nil
}

// hasData tells whether any node has got as far as storing its etcd's data or a database.
func (r record) hasData(dir string) bool {
	for _, n := range r.Nodes {
		for _, sub := range []string{"data", "etcd"} {
			if entries, err := os.ReadDir(filepath.Join(dir, nodeName(n), sub)); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
				return true
			}
		}
	}
	return false
}

func newRecord(o Options) (record, error) {
	r := record{
		Version: recordVersion, Engine: cmp.Or(o.Engine, DefaultEngine), PGBin: o.PGBin, Port: o.Port, Zones: o.Zones,
		Etcd: config.EtcdMembers(o.Replicas + 1), Secret: rand.Text(), Password: rand.Text(),
	}
	if r.Regions = o.Regions; r.Regions > 0 {
		r.PerRegion = o.Replicas + 1
	}
	for n := 1; n <= max(1, o.Regions)*(o.Replicas+1); n++ {
		r.Nodes = append(r.Nodes, n)
	}
	// Data without its record has passwords that we no longer know.
	if r.hasData(o.Dir) {
		return r, fmt.Errorf("%s has nodes' data but no %s; restore that file or choose another folder", o.Dir, recordFile)
	}
	return r, nil
}

// ReadInfo reads the cluster.json of the cluster that runs in dir.
func ReadInfo(dir string) (info Info, err error) {
	path := filepath.Join(dir, infoFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return info, fmt.Errorf("no cluster is running in %s, or it is still starting", dir)
	}
	if err != nil {
		return info, err
	}
	if json.Unmarshal(text, &info) != nil || len(info.Nodes) == 0 {
		return info, fmt.Errorf("%s was not written by holdfast up", path)
	}
	return info, nil
}

// writeJSON replaces the file in one step. Only its owner may read it.
func writeJSON(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(text, '\n'), 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

// inheritedDir names the cluster's folder within a member that was handed it as
// its first extra file.
const inheritedDir = "/proc/self/fd/3"

// needsHandle tells whether the unprivileged user who runs PostgreSQL for root
// is barred from dir by one of its parents, as below /root or a mktemp -d. The
// servers then reach it through an inherited descriptor, and the parents stay
// as private as they were.
func needsHandle(dir string) (bool, error) {
	dir, err := filepath.EvalSymlinks(dir)
	for err == nil && dir != "/" {
		dir = filepath.Dir(dir)
		var info fs.FileInfo
		if info, err = os.Stat(dir); err == nil && info.Mode()&0o001 == 0 {
			return true, nil
		}
	}
	return false, err
}

// letThrough lets every user pass through dir, though not list it.
func letThrough(dir string) error {
	info, err := os.Stat(dir)
	if err != nil {
		return err
	}
	return os.Chmod(dir, info.Mode()|0o011)
}
