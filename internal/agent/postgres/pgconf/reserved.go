package pgconf

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"holdfast/internal/agent/loggate"
)

const AwaitedSlots = "synchronized_standby_slots"

// RestoreCommand may be in agent.settings for that alone. The server itself never has one.
const RestoreCommand = "restore_command"

const AutoConf = "postgresql.auto.conf"

// outranked is what agent.settings may have but ALTER SYSTEM may not, since that would outrank the agent's own files: see hba, role and firstSlotSettings.
var outranked = []string{"ssl_ca_file", "wal_receiver_status_interval", "wal_receiver_timeout", "sync_replication_slots"}

// Reserved names those that the user may not set. With a name that it cannot read, the server would neither reload nor start.
func (o Values) Reserved() (names []string) {
	for name, value := range o {
		if IsReserved(name) || isMinimal(name, Plain(value)) || loggate.Amend(name, Plain(value)) != Plain(value) || slices.Contains(outranked, name) || !settingName.MatchString(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Fixed is what the promises rest on. It goes on the command line, which
// neither a settings file nor ALTER SYSTEM can override.
var Fixed = map[string]string{
	"fsync":                       "on",
	"full_page_writes":            "on",
	"wal_log_hints":               "on", // a rewind needs it where there are no checksums
	"synchronous_commit":          "on",
	"hot_standby":                 "on",
	"restart_after_crash":         "off", // a crash restart would fork history within one timeline
	"recovery_target_timeline":    "latest",
	"recovery_target":             "", // a settings file may have one left from a restore
	"recovery_target_lsn":         "",
	"recovery_target_name":        "",
	"recovery_target_time":        "",
	"recovery_target_xid":         "",
	"restore_command":             "", // a detached standby must have no other source of log
	"track_activities":            "on",
	"wal_retrieve_retry_interval": RetryInterval.String(),
}

// RetryInterval is what one failed connect costs a failover.
const RetryInterval = 100 * time.Millisecond

// managed is what the agent changes while the server runs, or derives from the node's addresses.
var managed = []string{
	"primary_conninfo", "primary_slot_name", "synchronous_standby_names", AwaitedSlots, EndCommand,
	"listen_addresses", "port", "data_directory", "config_file", "hba_file",
}

// Sizes are the settings in which a standby must not be below its primary,
// with the label of the primary's value in pg_controldata.
var Sizes = map[string]string{
	"max_connections":           "max_connections setting",
	"max_worker_processes":      "max_worker_processes setting",
	"max_wal_senders":           "max_wal_senders setting",
	"max_prepared_transactions": "max_prepared_xacts setting",
	"max_locks_per_transaction": "max_locks_per_xact setting",
}

// settingName matches what a settings file can name.
var settingName = regexp.MustCompile(`^[a-zA-Z_[:^ascii:]][\w[:^ascii:]]*(\.[a-zA-Z_[:^ascii:]][\w[:^ascii:]]*)?$`)

// reservedFamily matches no custom setting, since those have a dot.
var reservedFamily = regexp.MustCompile(`^(recovery_target|include)\w*$`)

func IsReserved(name string) bool {
	name = FoldName(name)
	_, isFixed := Fixed[name]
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
		case IsReserved(name) && name != RestoreCommand:
			return fmt.Errorf("the server setting %s is Holdfast's to choose, since failover depends on it", name)
		case isMinimal(name, value):
			return fmt.Errorf("the server setting %s must be replica or logical", name)
		}
	}
	return nil
}

// ownSetting matches what says where a node is or what it is for, and so stays with it.
var ownSetting = regexp.MustCompile(`^(cluster_name|recovery_min_apply_delay|external_pid_file|ident_file|log_directory|unix_socket_\w*|ssl|ssl_\w*_(file|dir))$`)

// Shared leaves only what is to be the same on every node.
func (o Values) Shared() Values {
	for _, name := range o.Reserved() {
		delete(o, name)
	}
	maps.DeleteFunc(o, func(name, _ string) bool { return ownSetting.MatchString(name) })
	return o
}

const EndCommand = "recovery_end_command"
