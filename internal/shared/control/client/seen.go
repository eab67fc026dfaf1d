package client

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"slices"
)

// A node that returns with its disk and its file from when it was alone is its own majority, and nothing on it says otherwise.
// The proxies are the only witnesses, so each notes the voters that it has seen, where a restart does not lose them.

// seenVoters names those of each cluster. On the disk it is a folder for the cluster with an empty file
// for each voter. Those are only ever added, so any number of proxies can share them.
type seenVoters struct {
	dir   string // empty if they are not kept
	names map[string][]string
}

func readSeenVoters(dir string) seenVoters {
	s := seenVoters{dir, map[string][]string{}}
	clusters, _ := os.ReadDir(dir) // it is made with the first note
	for _, folder := range clusters {
		cluster, _ := url.PathUnescape(folder.Name()) // empty for what is no note
		voters, _ := os.ReadDir(filepath.Join(dir, folder.Name()))
		for _, file := range voters {
			if name, err := url.PathUnescape(file.Name()); err == nil && filepath.Ext(name) == voterEnding {
				s.names[cluster] = append(s.names[cluster], name[:len(name)-len(voterEnding)])
			}
		}
	}
	return s
}

const voterEnding = ".voter"

// add returns the voters that are new, and have to be stored. Only a cluster with several can have had fewer.
func (s seenVoters) add(cluster string, voters []string) []string {
	if cluster == "" || len(voters) < 2 {
		return nil
	}
	news := slices.DeleteFunc(voters, func(name string) bool { return slices.Contains(s.names[cluster], name) })
	s.names[cluster] = append(s.names[cluster], news...)
	return news
}

// store waits for the disk, and needs no lock.
func (s seenVoters) store(cluster string, voters []string) error {
	folder := filepath.Join(s.dir, url.PathEscape(cluster))
	err := os.MkdirAll(folder, 0o755)
	if err != nil {
		return err
	}
	for _, name := range voters {
		err = errors.Join(err, os.WriteFile(filepath.Join(folder, url.PathEscape(name)+voterEnding), nil, 0o644))
	}
	for _, path := range []string{folder, s.dir, filepath.Dir(s.dir)} {
		dir, failure := os.Open(path)
		if failure == nil {
			failure = errors.Join(dir.Sync(), dir.Close())
		}
		err = errors.Join(err, failure)
	}
	return err
}

// noteVoters needs Client.mu.
func (c *Client) noteVoters(cluster string, voters []string) {
	news, named := c.seen.add(cluster, voters), c.expected.Voters
	if len(news) == 0 || c.seen.dir == "" {
		return
	}
	c.storing.Go(func() {
		err := c.seen.store(cluster, news)
		if err != nil && slices.ContainsFunc(news, func(name string) bool { return !slices.Contains(named, name) }) {
			c.cfg.Logger.Warn("cannot note the cluster's voters, so after a restart this proxy could serve a node's disk from before they joined; "+
				"give it what 'holdfast credential' prints now, or a folder of its own in STATE_DIRECTORY", "error", err)
		}
	})
}
