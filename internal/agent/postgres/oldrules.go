package postgres

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
)

// A proxy admits every role that has a password, unless its hba_file says otherwise. So an adoption is refused
// while the old pg_hba.conf has a line that may keep somebody out, and that has been neither carried over nor given up.

const givenUp = "# given up"

// noReplication is needed in agent.hba, since the agent's own rules admit replication from anywhere.
const noReplication = "host replication all all reject"

const (
	plainMethod = ` (trust|password|md5|scram-sha-256|peer|ident)( map=\S+)?$`
	anywhere    = `(all|0\.0\.0\.0/0|0\.0\.0\.0 0\.0\.0\.0|::0?/0)`
	ownHost     = `(samehost|localhost|127\.0\.0\.1/32|127\.0\.0\.1 255\.255\.255\.255|::1/128)`
)

// These match a rule without its comment, and with single spaces.
var (
	// admitsPlainly keeps out only by what it leaves unsaid, and so nobody if admitsAll is there too.
	admitsPlainly = regexp.MustCompile(`^(local|host|hostssl|hostnossl) .*` + plainMethod)
	admitsAll     = regexp.MustCompile(`^host all all ` + anywhere + plainMethod)
	// tellsNobodyApart includes what initdb and Debian write.
	tellsNobodyApart = regexp.MustCompile(`^(local (all|replication) (all|postgres)|host (all|replication|all,replication) all (` + anywhere + `|` + ownHost + `))` + plainMethod)
	// bindsInServer is a rule that agent.hba can stand for. A server sees the proxy's address and TLS, and a rule that admits adds only a way past the proxies.
	bindsInServer = regexp.MustCompile(`^host \S+ \S+ all reject$`)
	// Physical replication goes past the proxies, and "all" does not match it.
	replicates     = regexp.MustCompile(`^host\S* (\S+,)?replication[, ]`)
	onlyReplicates = regexp.MustCompile(`^\S+ replication `)
	replicatesAll  = regexp.MustCompile(`^host (all,)?replication all ` + anywhere + plainMethod)
)

// ruleTexts leaves out the lines that are given up.
func ruleTexts(text string) (rules []string) {
	for line := range strings.Lines(strings.ReplaceAll(text, "\\\n", "")) {
		rule, _, _ := strings.Cut(line, "#")
		if rule = strings.Join(strings.Fields(rule), " "); rule != "" && !strings.Contains(line, givenUp) {
			rules = append(rules, rule)
		}
	}
	return rules
}

func droppedRules(old, proxys string, agents []string) []string {
	rules, inProxy, inServer := ruleTexts(old), ruleTexts(proxys), ruleTexts(strings.Join(agents, "\n"))
	open := slices.ContainsFunc(rules, admitsAll.MatchString)
	openToCopies, closed := slices.ContainsFunc(rules, replicatesAll.MatchString), slices.Contains(inServer, noReplication)
	return slices.DeleteFunc(rules, func(rule string) bool {
		plain, copied := admitsPlainly.MatchString(rule), slices.Contains(inServer, rule)
		forClients := onlyReplicates.MatchString(rule) || open && plain || slices.Contains(inProxy, rule) || copied && bindsInServer.MatchString(rule)
		forCopies := !replicates.MatchString(rule) || openToCopies && plain || copied && (closed || strings.HasSuffix(rule, " reject"))
		return tellsNobodyApart.MatchString(rule) || forClients && forCopies
	})
}

// CheckAdoption finds what can be found while the old server still runs.
func CheckAdoption(opts engine.Options) error {
	s, err := forCommand(opts)
	line, _ := os.ReadFile(s.DataPath(lastStartFile)) // a backup has none
	// Other checks report the programs. Only the agent can tell whether pg_upgrade's result is a cluster's.
	if err != nil || s.born() == 0 || strings.Contains(string(line), `"-b"`) {
		return nil
	}
	return s.checkOldRules(context.Background())
}

func (s *Server) checkOldRules(ctx context.Context) error {
	own, _ := os.ReadFile(s.DataPath(usersConf)) // it need not exist
	outer, usual := s.outerConf(len(own) > 0), s.DataPath("pg_hba.conf")
	if outer == "" && pgnode.Exists(s.DataPath(formatFile)) { // its rules were the agent's
		return nil
	}
	dir := s.Opts.DataDir
	if line, _ := os.ReadFile(s.DataPath(lastStartFile)); outer != "" && !confArgument.Match(line) {
		dir = filepath.Dir(outer)
	}
	named, _, err := s.SettingAtStart(ctx, "hba_file", []string{"-D", dir, "-c", "config_file=" + cmp.Or(outer, s.DataPath(usersConf)), "-c", "data_directory=" + s.Opts.DataDir})
	if err != nil {
		return err
	}
	path := cmp.Or(s.lastCommandLine()["hba_file"], named, usual)
	if outer == "" && s.isBackup() && !pgnode.Exists(path) { // Patroni names the file in its source's data directory
		path = usual
	}
	old, err := os.ReadFile(path)
	if err != nil && path != usual {
		return fmt.Errorf("the rules by which %s admitted its clients cannot be read, so put them there, or an empty file to give them up: %w", s.Opts.DataDir, err)
	}
	proxys, _ := os.ReadFile(s.Opts.ProxyRules) // there need be none
	if dropped := droppedRules(string(old), string(proxys), s.Opts.HBA); len(dropped) > 0 {
		return fmt.Errorf("the cluster would admit clients whom these lines of %s keep out: %q; copy each to proxy.hba_file, here and on every proxy's host, "+
			"or if it is for replication to agent.hba, with %q behind them, or else end it with %q", path, dropped, noReplication, givenUp)
	}
	return nil
}
