package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/slots"
	"holdfast/internal/agent/postgres/subscription"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/probe"
)

// senderTimeout is asked for by each standby, since the server's own would bind the user's subscribers too.
// A silent standby's sender has let go of its slot before that standby gives up and needs it again.
const senderTimeout = "-c wal_sender_timeout=5s"

// receiverTimeout is for standbys only. A primary's subscriptions would obey it too, and a busy publisher is silent for longer.
const receiverTimeout = "10s"

// spareConnections is for the agent, the proxies' services and operators.
const spareConnections = 50

// watcherConnections lets the agent keep one to each database that is in use. The spare ones do for a few, beside initdb's three.
const watcherConnections, fewDatabases = 250, 9

const firstUsersOID = 16384

// defaults can be overridden by the user.
func (s *Server) defaults() map[string]string {
	d := map[string]string{
		"wal_level":                      "replica",
		"hot_standby_feedback":           "on",
		"max_standby_streaming_delay":    "1s", // bounds the backlog that a promotion has to replay
		"wal_receiver_status_interval":   "1s",
		"max_slot_wal_keep_size":         "64GB",
		"superuser_reserved_connections": "20",
		"unix_socket_directories":        "",
		"tcp_keepalives_idle":            "10",
		"tcp_keepalives_interval":        "2",
		"tcp_keepalives_count":           "5",
		"password_encryption":            "scram-sha-256",
		"timezone":                       "UTC",
		"log_timezone":                   "UTC",
		"log_replication_commands":       "on", // see package loggate
		"lc_messages":                    "C",
		"default_text_search_config":     "pg_catalog.english",
		"cluster_name":                   s.Opts.Name,
		"archive_cleanup_command":        strings.ReplaceAll(s.restampCommand(), "%", "%%"),
	}
	if s.Opts.ForReports {
		d["hot_standby_feedback"], d["max_standby_streaming_delay"] = "off", "1h"
	}
	// Megabytes. Servers on loopback share their machine with the other members.
	buffers, keep, checkpoint := uint64(256), uint64(1<<10), uint64(1<<10)
	if !pgnode.IsLoopback(s.Opts.Listen) {
		d["recovery_init_sync_method"] = "syncfs" // after a crash, and not a call for each file and segment
		disk := diskSize(s.Opts.DataDir) >> 20
		buffers = min(max(memorySize()>>20/4, 128), 16<<10)
		keep, checkpoint = min(max(disk/10, 256), 16<<10), min(max(disk/10, 256), 8<<10)
	}
	d["shared_buffers"], d["wal_keep_size"], d["max_wal_size"] = pgconf.Megabytes(buffers), pgconf.Megabytes(keep), pgconf.Megabytes(checkpoint)
	d["wal_buffers"] = "16MB" // PostgreSQL's own choice is at most one segment
	return d
}

// memorySize and diskSize are zero when they cannot be told.
func memorySize() uint64 {
	text, _ := os.ReadFile("/proc/meminfo")
	var kilobytes uint64
	_, _ = fmt.Sscanf(string(text), "MemTotal: %d kB", &kilobytes)
	if limit, err := memlimit.FromCgroup(); err == nil { // it fails where there is none
		return min(limit, kilobytes<<10)
	}
	return kilobytes << 10
}

func diskSize(dir string) uint64 {
	var stat syscall.Statfs_t
	_ = syscall.Statfs(dir, &stat)
	return stat.Blocks * uint64(stat.Bsize)
}

// chosen is what the agent's own file asks for. It outranks the data directory's postgresql.conf.
func (s *Server) chosen() map[string]string {
	user := map[string]string{}
	if s.HasTLS() {
		// Proxies expect the cluster's certificate, whatever an adopted file says.
		user["ssl"], user["ssl_key_file"] = "on", s.ServerPath("server.key")
		user["ssl_cert_file"], user["ssl_ca_file"] = s.ServerPath("server.crt"), s.ServerPath("server.crt")
	}
	maps.Copy(user, s.Opts.Settings)
	return user
}

func (s *Server) startingSizes(ctx context.Context) (map[string]uint64, error) {
	control, err := s.ControlData(ctx)
	if err != nil {
		return nil, err
	}
	connections := s.Opts.MaxConnections + spareConnections + subscription.TurnstileRoom(s.Opts.Settings["max_logical_replication_workers"])
	// A standby must restart if it has less than its primary, so a cluster that is in use gets this room only once it needs it.
	if databases, _ := os.ReadDir(s.DataPath("base")); control.Number("Latest checkpoint's NextOID") < firstUsersOID || len(databases) > fewDatabases {
		connections += watcherConnections
	}
	least := map[string]uint64{"max_connections": uint64(connections), "max_wal_senders": 40}
	starting := map[string]uint64{}
	for name, label := range pgconf.Sizes {
		asked, _ := strconv.ParseUint(s.Opts.Settings[name], 10, 64) // zero if not given
		if starting[name], err = s.raisedByUsersConf(ctx, name, max(asked, least[name], control.Number(label))); err != nil {
			return nil, err
		}
	}
	return starting, nil
}

// raisedByUsersConf returns that size, or a larger one from the data directory's postgresql.conf and what it includes.
func (s *Server) raisedByUsersConf(ctx context.Context, name string, size uint64) (uint64, error) {
	text, _ := os.ReadFile(s.DataPath(usersConf)) // it need not exist
	if set := pgconf.Parse(text); s.Opts.Settings[name] != "" || cmp.Or(set[name], set["include"], set["include_if_exists"], set["include_dir"]) == "" {
		return size, nil
	}
	path := s.ServerPath("size.conf")
	if err := s.Tools.WriteQuickly(path, fmt.Sprintf("%s = %d\n%s", name, size, s.usersInclude())); err != nil {
		return 0, err
	}
	// In the real data directory, what recordSizes has stored would hide the value.
	value, _, err := s.SettingAtStart(ctx, name, []string{"-D", s.ServerPath(""), "-c", "config_file=" + path, "-c", "data_directory=" + s.ServerPath("")})
	asked, _ := strconv.ParseUint(value, 10, 64) // zero if the start will fail
	return max(size, asked), err
}

// configure writes every file that the server reads at its start.
func (s *Server) configure(ctx context.Context, r role) error {
	starting, err := s.startingSizes(ctx)
	if err != nil {
		return err
	}
	user := s.chosen()
	for name, size := range starting {
		user[name] = strconv.FormatUint(size, 10)
	}
	files := map[string]string{
		"postgresql.conf": "# Written by the agent at every start of the server.\n" + pgconf.Format(s.defaults()) +
			s.usersInclude() + pgconf.Format(user) + "include 'role.conf'\ninclude '" + slots.SettingsFile + "'\n",
		slots.SettingsFile: s.slots.FirstSettings(),
		restampFile:        restampScript,
	}
	if err := s.Entrance.Configure(); err != nil {
		return err
	}
	for name, content := range files {
		if err := s.Tools.WriteQuickly(s.ServerPath(name), content); err != nil {
			return err
		}
	}
	s.Sharing.UpdateOverrides()
	if err := errors.Join(s.Sharing.DropReservedOverrides(), s.Sharing.DropLowSizes(starting)); err != nil {
		return err
	}
	return s.writeRole(r)
}

func (s *Server) serverArgs() []string {
	host, port, _ := net.SplitHostPort(s.Opts.Listen) // checked with the configuration
	if host == "" {
		host = "*"
	}
	settings := maps.Clone(pgconf.Fixed)
	settings["listen_addresses"], settings["port"], settings["data_directory"] = host, port, s.Opts.DataDir
	settings["config_file"], settings["hba_file"] = s.ServerPath("postgresql.conf"), s.ServerPath("pg_hba.conf")
	settings[probe.ServerNameSetting] = probe.ServerNamePrefix + s.Opts.Name
	args := []string{"-D", s.Opts.DataDir}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		args = append(args, "-c", name+"="+settings[name])
	}
	if s.isTrial() {
		args = append(args, trialArgs...)
	}
	return args
}

// role is the part of the settings that changes while the server runs.
type role struct {
	conninfo string          // of the server to follow
	slot     string          // to stream through there
	quorum   *cluster.Quorum // nil on a standby
	epoch    uint64          // of the quorum
	brake    time.Duration   // see engine.Braker
	hushed   bool            // see hush
	shelved  bool            // see unshelveCommand
}

// standbyNames is never empty on a standby. The server learns that commits must
// wait through a background process, so to begin waiting at promotion is a race.
func (r role) standbyNames() string {
	switch {
	case r.quorum == nil:
		return `ANY 1 ("no standby")`
	case r.quorum.Need == 0:
		return ""
	}
	var names []string
	for _, node := range r.quorum.Standbys {
		names = append(names, `"`+pgnode.StandbyName(node, r.epoch)+`"`)
	}
	return fmt.Sprintf("ANY %d (%s)", r.quorum.Need, strings.Join(names, ", "))
}

func (r role) text() string {
	settings := map[string]string{"primary_conninfo": r.conninfo, "primary_slot_name": r.slot, "synchronous_standby_names": r.standbyNames()}
	if settings[pgconf.EndCommand] = ""; r.shelved { // a promotion waits for it
		settings[pgconf.EndCommand] = unshelveCommand
	}
	if r.quorum == nil {
		settings["wal_receiver_timeout"] = receiverTimeout
	}
	if r.brake > 0 {
		settings["commit_delay"], settings["commit_siblings"] = strconv.FormatInt(r.brake.Microseconds(), 10), "0"
	}
	if r.hushed {
		return pgconf.Format(settings) + hushLine
	}
	return pgconf.Format(settings)
}

var followedEpoch = regexp.MustCompile(`(?m)^primary_conninfo = .* application_name='*[\w-]+@(\d+)`)

// toldToFollow returns the epoch in the last role that any agent has written, or zero.
func (s *Server) toldToFollow() uint64 {
	text, _ := os.ReadFile(s.ServerPath("role.conf")) // without it, the server follows nobody
	if match := followedEpoch.FindSubmatch(text); match != nil {
		return uint64(wal.Number(match[1]))
	}
	return 0
}

func (s *Server) writeRole(r role) error {
	s.roleMu.Lock()
	defer s.roleMu.Unlock()
	r.hushed = r.hushed || r.quorum != nil && s.isHushed()
	r.shelved = s.isShelved()
	return s.Tools.WriteQuickly(s.ServerPath("role.conf"), r.text())
}

// conninfo is how PostgreSQL's programs reach another server. The password is
// in a file, since the server logs this text.
func (s *Server) conninfo(addr, name string) string {
	host, port, _ := net.SplitHostPort(addr) // checked with the configuration
	security := "sslmode=disable"
	if s.Encrypts(addr) {
		security = "sslmode=require channel_binding=require" // the password proves who the server is
	}
	return fmt.Sprintf("host=%s port=%s user=%s dbname=postgres passfile=%s application_name=%s connect_timeout=5 tcp_user_timeout=10000 options=%s %s",
		word(host), port, engine.AgentRole, word(s.ServerPath("pgpass")), word(name), word(senderTimeout), security)
}

// word quotes a value in conninfo.
func word(text string) string {
	return "'" + strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(text) + "'"
}
