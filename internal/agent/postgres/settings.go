package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/probe"
)

// fixed is what the promises rest on. It goes on the command line, which
// neither a settings file nor ALTER SYSTEM can override.
var fixed = map[string]string{
	"fsync":                    "on",
	"full_page_writes":         "on",
	"wal_log_hints":            "on", // a rewind needs it where there are no checksums
	"synchronous_commit":       "on",
	"hot_standby":              "on",
	"restart_after_crash":      "off", // a crash restart would fork history within one timeline
	"recovery_target_timeline": "latest",
	"recovery_target":          "", // a settings file may have one left from a restore
	"recovery_target_lsn":      "",
	"recovery_target_name":     "",
	"recovery_target_time":     "",
	"recovery_target_xid":      "",
	"restore_command":          "", // a detached standby must have no other source of log
	"track_activities":         "on",
	// One failed connect costs a failover this long.
	"wal_retrieve_retry_interval": "100ms",
}

// senderTimeout is asked for by each standby, since the server's own would bind the user's subscribers too.
// A silent standby's sender has let go of its slot before that standby gives up and needs it again.
const senderTimeout = "-c wal_sender_timeout=5s"

// receiverTimeout is for standbys only. A primary's subscriptions would obey it too, and a busy publisher is silent for longer.
const receiverTimeout = "10s"

// managed is what the agent changes while the server runs, or derives from the node's addresses.
var managed = []string{
	"primary_conninfo", "primary_slot_name", "synchronous_standby_names", awaitedSlots, endCommand,
	"listen_addresses", "port", "data_directory", "config_file", "hba_file",
}

// sizes are the settings in which a standby must not be below its primary,
// with the label of the primary's value in pg_controldata.
var sizes = map[string]string{
	"max_connections":           "max_connections setting",
	"max_worker_processes":      "max_worker_processes setting",
	"max_wal_senders":           "max_wal_senders setting",
	"max_prepared_transactions": "max_prepared_xacts setting",
	"max_locks_per_transaction": "max_locks_per_xact setting",
}

// spareConnections is for the agent, the proxies' services and operators.
const spareConnections = 50

// settingName matches what a settings file can name.
var settingName = regexp.MustCompile(`^[a-zA-Z_[:^ascii:]][\w[:^ascii:]]*(\.[a-zA-Z_[:^ascii:]][\w[:^ascii:]]*)?$`)

// reservedFamily matches no custom setting, since those have a dot.
var reservedFamily = regexp.MustCompile(`^(recovery_target|include)\w*$`)

func isReserved(name string) bool {
	name = foldName(name)
	_, isFixed := fixed[name]
	return isFixed || slices.Contains(managed, name) || reservedFamily.MatchString(name)
}

func isMinimal(name, value string) bool {
	return strings.EqualFold(name, "wal_level") && strings.EqualFold(value, "minimal")
}

// CheckSettings refuses server settings that would weaken a promise.
func CheckSettings(settings map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		value := settings[name]
		switch {
		case !settingName.MatchString(name):
			return fmt.Errorf("%q is not the name of a server setting", name)
		case isReserved(name) && name != restoreCommand:
			return fmt.Errorf("the server setting %s is Holdfast's to choose, since failover depends on it", name)
		case isMinimal(name, value):
			return fmt.Errorf("the server setting %s must be replica or logical", name)
		}
	}
	return nil
}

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
		"cluster_name":                   s.opts.Name,
		"archive_cleanup_command":        strings.ReplaceAll(s.restampCommand(), "%", "%%"),
	}
	if s.opts.ForReports {
		d["hot_standby_feedback"], d["max_standby_streaming_delay"] = "off", "1h"
	}
	// Megabytes. Servers on loopback share their machine with the other members.
	buffers, keep, checkpoint := uint64(256), uint64(1<<10), uint64(1<<10)
	if !isLoopback(s.opts.Listen) {
		d["recovery_init_sync_method"] = "syncfs" // after a crash, and not a call for each file and segment
		disk := diskSize(s.opts.DataDir) >> 20
		buffers = min(max(memorySize()>>20/4, 128), 16<<10)
		keep, checkpoint = min(max(disk/10, 256), 16<<10), min(max(disk/10, 256), 8<<10)
	}
	d["shared_buffers"], d["wal_keep_size"], d["max_wal_size"] = megabytes(buffers), megabytes(keep), megabytes(checkpoint)
	d["wal_buffers"] = "16MB" // PostgreSQL's own choice is at most one segment
	return d
}

func megabytes(n uint64) string { return strconv.FormatUint(n, 10) + "MB" }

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
	if s.hasTLS() {
		// Proxies expect the cluster's certificate, whatever an adopted file says.
		user["ssl"], user["ssl_key_file"] = "on", s.serverPath("server.key")
		user["ssl_cert_file"], user["ssl_ca_file"] = s.serverPath("server.crt"), s.serverPath("server.crt")
	}
	maps.Copy(user, s.opts.Settings)
	return user
}

func (s *Server) startingSizes(ctx context.Context) (map[string]uint64, error) {
	control, err := s.controlData(ctx)
	if err != nil {
		return nil, err
	}
	connections := s.opts.MaxConnections + spareConnections + turnstileRoom(s.opts.Settings["max_logical_replication_workers"])
	least := map[string]uint64{"max_connections": uint64(connections), "max_wal_senders": 40}
	starting := map[string]uint64{}
	for name, label := range sizes {
		asked, _ := strconv.ParseUint(s.opts.Settings[name], 10, 64) // zero if not given
		if starting[name], err = s.raisedByUsersConf(ctx, name, max(asked, least[name], control.number(label))); err != nil {
			return nil, err
		}
	}
	return starting, nil
}

// raisedByUsersConf returns that size, or a larger one from the data directory's postgresql.conf and what it includes.
func (s *Server) raisedByUsersConf(ctx context.Context, name string, size uint64) (uint64, error) {
	text, _ := os.ReadFile(s.dataPath(usersConf)) // it need not exist
	if set := parseOverrides(text); s.opts.Settings[name] != "" || cmp.Or(set[name], set["include"], set["include_if_exists"], set["include_dir"]) == "" {
		return size, nil
	}
	path := s.serverPath("size.conf")
	if err := s.tools.writeQuickly(path, fmt.Sprintf("%s = %d\n%s", name, size, s.usersInclude())); err != nil {
		return 0, err
	}
	// In the real data directory, what recordSizes has stored would hide the value.
	value, _, err := s.settingAtStart(ctx, name, []string{"-D", s.serverPath(""), "-c", "config_file=" + path, "-c", "data_directory=" + s.serverPath("")})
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
		"postgresql.conf": "# Written by the agent at every start of the server.\n" + formatSettings(s.defaults()) +
			s.usersInclude() + formatSettings(user) + "include 'role.conf'\ninclude '" + slotSettings + "'\n",
		slotSettings: s.firstSlotSettings(),
		restampFile:  restampScript,
	}
	if err := s.configureEntrance(); err != nil {
		return err
	}
	for name, content := range files {
		if err := s.tools.writeQuickly(s.serverPath(name), content); err != nil {
			return err
		}
	}
	s.updateOverrides()
	if err := errors.Join(s.dropReservedOverrides(), s.dropLowSizes(starting)); err != nil {
		return err
	}
	return s.writeRole(r)
}

func (s *Server) serverArgs() []string {
	host, port, _ := net.SplitHostPort(s.opts.Listen) // checked with the configuration
	if host == "" {
		host = "*"
	}
	settings := maps.Clone(fixed)
	settings["listen_addresses"], settings["port"], settings["data_directory"] = host, port, s.opts.DataDir
	settings["config_file"], settings["hba_file"] = s.serverPath("postgresql.conf"), s.serverPath("pg_hba.conf")
	settings[probe.ServerNameSetting] = probe.ServerNamePrefix + s.opts.Name
	args := []string{"-D", s.opts.DataDir}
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
		names = append(names, `"`+standbyName(node, r.epoch)+`"`)
	}
	return fmt.Sprintf("ANY %d (%s)", r.quorum.Need, strings.Join(names, ", "))
}

// standbyName is good for one epoch. A standby whose agent is away keeps calling
// the same address, and if that node is promoted again, may be ahead of the
// new fork: under a listed name it would acknowledge commits that it lacks.
func standbyName(node string, epoch uint64) string { return fmt.Sprintf("%s@%d", node, epoch) }

func (r role) text() string {
	settings := map[string]string{"primary_conninfo": r.conninfo, "primary_slot_name": r.slot, "synchronous_standby_names": r.standbyNames()}
	if settings[endCommand] = ""; r.shelved { // a promotion waits for it
		settings[endCommand] = unshelveCommand
	}
	if r.quorum == nil {
		settings["wal_receiver_timeout"] = receiverTimeout
	}
	if r.brake > 0 {
		settings["commit_delay"], settings["commit_siblings"] = strconv.FormatInt(r.brake.Microseconds(), 10), "0"
	}
	if r.hushed {
		return formatSettings(settings) + hushLine
	}
	return formatSettings(settings)
}

var followedEpoch = regexp.MustCompile(`(?m)^primary_conninfo = .* application_name='*[\w-]+@(\d+)`)

// toldToFollow returns the epoch in the last role that any agent has written, or zero.
func (s *Server) toldToFollow() uint64 {
	text, _ := os.ReadFile(s.serverPath("role.conf")) // without it, the server follows nobody
	if match := followedEpoch.FindSubmatch(text); match != nil {
		return uint64(number(match[1]))
	}
	return 0
}

func (s *Server) writeRole(r role) error {
	s.roleMu.Lock()
	defer s.roleMu.Unlock()
	r.hushed = r.hushed || r.quorum != nil && s.isHushed()
	r.shelved = s.isShelved()
	return s.tools.writeQuickly(s.serverPath("role.conf"), r.text())
}

// conninfo is how PostgreSQL's programs reach another server. The password is
// in a file, since the server logs this text.
func (s *Server) conninfo(addr, name string) string {
	host, port, _ := net.SplitHostPort(addr) // checked with the configuration
	security := "sslmode=disable"
	if s.encrypts(addr) {
		security = "sslmode=require channel_binding=require" // the password proves who the server is
	}
	return fmt.Sprintf("host=%s port=%s user=%s dbname=postgres passfile=%s application_name=%s connect_timeout=5 tcp_user_timeout=10000 options=%s %s",
		word(host), port, engine.AgentRole, word(s.serverPath("pgpass")), word(name), word(senderTimeout), security)
}

// word quotes a value in conninfo.
func word(text string) string {
	return "'" + strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(text) + "'"
}

func formatSettings(settings map[string]string) string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		fmt.Fprintf(&text, "%s = %s\n", name, quote(settings[name]))
	}
	return text.String()
}

// quote makes a value for a settings file.
func quote(value string) string { return strings.TrimPrefix(literal(value), "E") }

func (s *Server) dataPath(names ...string) string {
	return filepath.Join(append([]string{s.opts.DataDir}, names...)...)
}

// serverPath names a generated file. These lie outside the data directory, so
// that a rewind or a clone does not copy another node's.
func (s *Server) serverPath(name string) string { return filepath.Join(s.opts.Dir, "server", name) }
