package postgres

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/sharing"
)

// A setting on a server's command line may be one that its applications rely on, or one for a last look at the data.
// Only the operator can tell, so an adoption asks for each that bears on answers.

// commandLineSettings names those in the text of lastStartFile, which has each argument in quotes and escapes nothing.
func commandLineSettings(line string) (names []string) {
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
		if name, _, isSetting := strings.Cut(arg, "="); isSetting {
			names = append(names, pgconf.FoldName(strings.ReplaceAll(name, "-", "_")))
		}
	}
	return names
}

func (s *Server) checkCommandLine(ctx context.Context) error {
	line, _ := os.ReadFile(s.DataPath(lastStartFile)) // it need not exist
	names := slices.DeleteFunc(commandLineSettings(string(line)), func(name string) bool {
		_, chosen := s.Opts.Settings[name]
		return chosen || name == "config_file"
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
	if names = slices.DeleteFunc(names, func(name string) bool { return !release.BearsOnAnswers(name) || pgconf.IsReserved(name) }); len(names) == 0 {
		return nil
	}
	return fmt.Errorf("%s last ran with %s on its command line, and the agent cannot tell whether its applications rely on that; "+
		"put the values that the cluster is to have in agent.settings", s.Opts.DataDir, strings.Join(names, ", "))
}
