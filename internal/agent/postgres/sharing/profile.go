package sharing

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// Profile is a server's settings as they are in force, before any role, database or session has a say.
type Profile struct {
	answers     map[string]string // those that bear on what a client is told, and are not empty; in ASCII
	Known       []string          // the names of PostgreSQL's own among them, empty or not
	custom      []string          // the names with a dot that a settings file has, or had
	sizes       map[string]uint64
	archiveMode string
	collations  cluster.Collations
	applied     string    // a digest of the shared overrides, as of the reload
	edited      time.Time // the data directory's postgresql.conf
}

// NamesQuery takes its categories from the server, so that a new release's settings are covered.
const NamesQuery = `
select array(select lower(name) from pg_settings
              where (category like 'Client Connection Defaults%' or category like 'Version and Platform Compatibility%')
                and context in ('user', 'superuser')
                and name !~ '^(transaction_(isolation|read_only|deferrable)$|vacuum_|dynamic_library_path$|extension_control_path$|client_encoding$)'),
       array(select distinct lower(name collate "C") from pg_file_settings where name like '%.%')`

// isCustom leaves out the modules that only watch or archive.
func isCustom(name string) bool {
	module, _, dotted := strings.Cut(name, ".")
	return dotted && !slices.Contains([]string{"auto_explain", "pg_stat_statements", "basic_archive", "pgaudit"}, module)
}

func (p *Profile) archives() bool { return p.archiveMode != "off" }

func (p *Profile) BearsOnAnswers(name string) bool {
	return isCustom(name) || slices.Contains(p.Known, name)
}

// readProfile asks through a replication connection, the only kind that has no defaults of a role or a database.
func (k *Keeper) readProfile(ctx context.Context, custom []string) (*Profile, error) {
	p := &Profile{applied: digest(k.ReadOverrides().Shared()), edited: k.edited("postgresql.conf")}
	return p, p.read(ctx, k.Login, map[string]string{"replication": "true"}, custom)
}

// Answers is the settings in force that bear on what a client is told, on a server that another program runs.
type Answers struct {
	Digest     string
	Values     map[string]string
	Collations cluster.Collations `json:",omitzero"`

	custom []string
}

// Reread logs in with just those startup parameters. The user may have no right to a replication
// connection, so a default of that role or of its database hides the server's value.
func (a Answers) Reread(ctx context.Context, admin *pgx.ConnConfig, startup map[string]string) (Answers, error) {
	var p Profile
	if err := p.read(ctx, admin, startup, a.custom); err != nil {
		return a, err
	}
	return Answers{digest(p.answers), p.answers, p.collations, p.custom}, nil
}

// Drift is for operators, and empty if the primary's are the same.
func (a Answers) Drift(primary Answers) string {
	return cmp.Or(describeCollations(a.Collations, primary.Collations), describeDrift(a.Values, primary.Values))
}

func describeDrift(own, primary map[string]string) string {
	if names := Differences(own, primary); len(names) > 0 {
		return "its settings differ from the primary's: " + strings.Join(names, ", ")
	}
	return ""
}

// read is given the custom settings that were seen before, since one can only be asked for by its name.
func (p *Profile) read(ctx context.Context, admin *pgx.ConnConfig, startup map[string]string, custom []string) error {
	p.answers, p.sizes = map[string]string{}, map[string]uint64{}
	names := admin.Copy()
	names.RuntimeParams["lc_messages"] = "C" // the categories are translated
	if err := pgnode.Once(ctx, names, NamesQuery+","+collationColumns, &p.Known, &p.custom, &p.collations.Libc, &p.collations.ICU); err != nil {
		return err
	}
	p.custom = slices.DeleteFunc(slices.Concat(p.custom, custom), func(name string) bool { return !isCustom(name) })
	p.custom = slices.Compact(slices.Sorted(slices.Values(p.custom)))

	config := admin.Config.Copy()
	config.RuntimeParams = map[string]string{"application_name": pgnode.AgentName}
	maps.Copy(config.RuntimeParams, startup)
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	all, err := conn.Exec(ctx, "SHOW ALL").ReadAll()
	if err != nil {
		return err
	}
	values := map[string]string{}
	for _, row := range all[0].Rows {
		values[pgconf.FoldName(string(row[0]))] = string(row[1])
	}
	for _, name := range p.custom {
		const undefinedObject = "42704"
		one, err := conn.Exec(ctx, "SHOW "+identifier(name)).ReadAll()
		if err == nil {
			values[name] = string(one[0].Rows[0][0])
		} else if !pgnode.HasCode(err, undefinedObject) {
			return err
		}
	}
	for _, name := range slices.Concat(p.Known, p.custom) {
		if values[name] != "" {
			p.answers[name] = strconv.QuoteToASCII(values[name])
		}
	}
	for name := range pgconf.Sizes {
		p.sizes[name], _ = strconv.ParseUint(values[name], 10, 64) // digits
	}
	p.archiveMode = values["archive_mode"]
	return nil
}

func digest(settings map[string]string) string {
	return fmt.Sprintf("%.12x", sha256.Sum256(pgconf.Values(settings).Text()))
}

// Differences names the settings that are not the same in both. It gives no values, which may be secrets.
func Differences(a, b map[string]string) []string {
	names := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b)))))
	return slices.DeleteFunc(names, func(name string) bool { return a[name] == b[name] })
}
