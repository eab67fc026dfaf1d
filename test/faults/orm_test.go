package faults_test

import (
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
)

// Its speed is for the benchmark to judge.
func TestSixORMsGetRightAnswersAndNoError(t *testing.T) {
	t.Parallel()
	r := runDrill(t, 18, "--mix", "orm", "--faults", "none", "--proxies", "2", "--duration", "4s", "--sessions", "24", "--rate", "100")
	if len(r.Errors) > 0 {
		t.Errorf("with no fault, clients got the errors %v", r.Errors)
	}
}

func TestTheORMMixSaysWhatItNeeds(t *testing.T) {
	t.Parallel()
	for args, want := range map[string]string{
		"--mix orm":                 "add --engine postgres",
		"--mix orm --varied":        "statements of its own",
		"--mix orm --without tea":   "which are rails, django",
		"--mix app --without pings": "only the orm mix",
		"--mix orm --without rails,django,sqlalchemy,hibernate,prisma,efcore": "needs one of",
	} {
		output, err := testkit.Command(t, testkit.Binary(t), strings.Fields("drill "+args)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), want) {
			t.Errorf("drill %s: %v: %s", args, err, output)
		}
	}
}
