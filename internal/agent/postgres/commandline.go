package postgres

import (
	"context"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/sharing"
)

// A setting on a server's command line may be one that its applications rely on, or one for a last look at the data.
// Only the operator can tell, so an adoption asks for each that bears on answers, archives or loads a library. It logs the names of the others.

// commandLineSettings returns those in the text of lastStartFile, which has each argument in quotes and escapes nothing.
func commandLineSettings(line string) map[string]string {
	settings := map[string]string{}
	args := strings.Split(strings.TrimSuffix(strings.TrimSpace(line), `"`), `" "`)
	_, args[0], _ = strings.Cut(args[0], ` "`) // the program has no quotes
	for i, arg := range args {
		switch {
		case i > 0 && args[i-1] == "-c":
		case arg == "-e":
			arg = "datestyle="
		case strings.HasPrefix(arg, "-c"), strings.HasPrefix(arg, "--"):
			arg = arg[2:]
		default:
			continue
		}
		if name, value, isSetting := strings.Cut(arg, "="); isSetting {
			settings[pgconf.FoldName(strings.ReplaceAll(name, "-", "_"))] = value
		}
	}
	return settings
}

func (s *Server) lastCommandLine() map[string]string {
	line, _ := os.ReadFile(s.DataPath(lastStartFile)) // it need not exist
	return commandLineSettings(string(line))
}

var archivesOrLoads = regexp.MustCompile(`^(archive_(mode|command|library|timeout)|shared_preload_libraries)$`)

func (s *Server) checkCommandLine(ctx context.Context) error {
	had := s.lastCommandLine()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(had)), func(name string) bool {
		_, chosen := s.Opts.Settings[name]
		return chosen || pgconf.IsReserved(name)
	})
	if len(names) == 0 || !s.ranOutside() {
		return nil
	}
	// A refusal is tried again every few seconds, and each question can cost the log a segment.
	if s.answerNames == nil {
		answers, err := s.askAlone(ctx, "select array_to_string(known, ' ') from ("+sharing.NamesQuery+") names(known, custom)")
		if err != nil {
			return err
		}
		s.answerNames = strings.Fields(answers[0])
	}
	release := sharing.Profile{Known: s.answerNames}
	asked := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !release.BearsOnAnswers(name) && (!archivesOrLoads.MatchString(name) || had[name] == "" || pgconf.IsOff(had[name]))
	})
	if len(asked) == 0 {
		s.Opts.Log.Warn("these settings of the server's last command line are not kept; put any that the cluster needs in agent.settings", "names", names)
		return nil
	}
	return fmt.Errorf("%s last ran with %s on its command line, and the agent cannot tell whether its applications rely on that; "+
		"put the values that the cluster is to have in agent.settings", s.Opts.DataDir, strings.Join(asked, ", "))
}
