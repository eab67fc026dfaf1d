package postgres

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// A database says where its cluster runs, for whoever adopts a backup of it. See trial.go.

const (
	// originFile names this node's host, and the addresses of the cluster's servers.
	// An empty one is the operator's word that the cluster is gone.
	originFile = "holdfast.origin"
	// archiversFile has the same text, and exists once the cluster has had an archive.
	archiversFile = archivedFile + ".by"

	hostPrefix = "host="
	// originInterval is how often a cluster with no archive looks for new members.
	originInterval = 10 * time.Second
)

// thisHost tells apart networks that have the same addresses. A container often has no machine id, and gets another namespace at each start.
var thisHost = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/etc/machine-id")
	if len(id) == 0 {
		id, _ = os.ReadFile("/proc/sys/kernel/random/boot_id")
	}
	name, _ := os.Hostname()
	network, _ := os.Readlink("/proc/self/ns/net")
	return hostPrefix + digest(map[string]string{"id": string(id), "name": name, "network": network})
})

type origin struct {
	stated    bool
	host      string
	addresses []string
}

func (s *Server) readArchivers() string {
	text, _ := os.ReadFile(s.dataPath(archiversFile)) // an earlier release wrote none
	return string(text)
}

func (s *Server) readOrigin() origin {
	text, err := os.ReadFile(s.dataPath(originFile))
	if err != nil {
		text, err = os.ReadFile(s.dataPath(archiversFile))
	}
	o := origin{stated: err == nil, addresses: strings.Fields(string(text))}
	if len(text) > 0 {
		o.host = "unknown"
	}
	if i := slices.IndexFunc(o.addresses, func(word string) bool { return strings.HasPrefix(word, hostPrefix) }); i >= 0 {
		o.host = o.addresses[i]
		o.addresses = slices.Delete(o.addresses, i, i+1)
	}
	return o
}

// isGone reports whether the operator has said so.
func (o origin) isGone() bool { return o.stated && o.host == "" }

func (s *Server) noteOrigin(ctx context.Context, archives bool) error {
	k := &s.archive
	if !archives && time.Since(k.originAt) < originInterval {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, slotInterval)
	defer cancel()
	record, unknown := s.opts.Record(ctx)
	if unknown != nil || k.instance != s.Instance() {
		return nil //nolint:nilerr // the next round will know
	}
	text := thisHost() + "\n"
	for _, member := range record.Members {
		text += member.SQLAddr + "\n"
	}
	k.originAt = time.Now()
	if old, _ := os.ReadFile(s.dataPath(originFile)); string(old) != text {
		if err := s.tools.write(s.dataPath(originFile), []byte(text)); err != nil {
			return err
		}
	}
	if !archives || text == k.archivers {
		return nil
	}
	k.archivers = text
	return s.tools.write(s.dataPath(archiversFile), []byte(text))
}
