package drill

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"

	"holdfast/internal/shared/config"
)

const (
	locale = "de_DE.UTF-8"
	// The servers share one archive. A command runs in the data directory.
	archiveDir = "archive"
	archived   = "../../" + archiveDir + "/%f"
)

// productionSettings are what operators commonly set, and a trial never does.
// The timeouts are too long for the traffic to meet.
var productionSettings = map[string]any{
	"logging_collector": "on", "log_destination": "csvlog", "log_line_prefix": "%m [%p] %q%u@%d ", "log_connections": "on",
	"log_disconnections": "on", "log_lock_waits": "on", "log_min_duration_statement": "1s", "log_statement": "ddl", "log_temp_files": 0,

	"archive_mode": "on", "archive_timeout": "1min",
	"archive_command": "if test -f " + archived + "; then cmp %p " + archived + "; else cp %p " + archived + ".$$ && mv " + archived + ".$$ " + archived + "; fi",

	"shared_preload_libraries": "pg_stat_statements,auto_explain", "pg_stat_statements.track": "all", "track_io_timing": "on",
	"auto_explain.log_min_duration": "250ms", "auto_explain.log_analyze": "on", "auto_explain.log_nested_statements": "on",

	"statement_timeout": "60s", "lock_timeout": "30s", "idle_in_transaction_session_timeout": "60s", "idle_session_timeout": "10min",

	"lc_messages": locale, "lc_monetary": locale, "lc_numeric": locale, "lc_time": locale, "datestyle": "iso, dmy",
	"timezone": "Europe/Berlin", "log_timezone": "Europe/Berlin", "default_text_search_config": "pg_catalog.german",
}

// prepareProduction lays those settings under any that the user has given.
func (d *Local) prepareProduction() error {
	if d.Cluster.Engine != "postgres" {
		return errors.New("a production server's settings need --engine postgres")
	}
	// The program complains of a missing locale, and still succeeds.
	probe := exec.Command("env", "LC_ALL="+locale, "locale", "charmap") //nolint:noctx // It ends at once.
	if charmap, _ := probe.Output(); string(charmap) != "UTF-8\n" {
		return fmt.Errorf("a production server's settings need a locale; as root, run: localedef -i de_DE -f UTF-8 %s", locale)
	}
	d.Cluster.Configure = func(_ string, f *config.File) {
		settings := maps.Clone(productionSettings)
		maps.Copy(settings, f.Agent.Settings)
		f.Agent.Settings = settings
	}
	archive := filepath.Join(d.Cluster.Dir, archiveDir)
	if err := os.MkdirAll(archive, 0o755); err != nil {
		return err
	}
	return os.Chmod(archive, os.ModeSticky|0o777) // the servers may run as another user
}
