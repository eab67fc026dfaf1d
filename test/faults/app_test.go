package faults_test

import (
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
)

func TestAnApplicationRidesThroughACrash(t *testing.T) {
	t.Parallel()
	for _, version := range testkit.Versions {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			r := runDrill(t, version, "--mix", "app", "--faults", "crash-primary", "--calm", "2s", "--duration", "1s",
				"--think", "3ms", "--sessions", "150", "--rate", sized(800))
			checkImpact(t, r.Faults[0])
			if r.ReplicaReads == 0 {
				t.Error("no read went to a replica")
			}
		})
	}
}

func TestTheAppMixSaysWhatItNeeds(t *testing.T) {
	t.Parallel()
	for args, want := range map[string]string{
		"":             "add --engine postgres",
		"--writes 15":  "from 0 to 1",
		"--varied":     "statements of its own",
		"--settings 0": "read a setting",
	} {
		output, err := testkit.Command(t, testkit.Binary(t), strings.Fields("drill --mix app "+args)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), want) {
			t.Errorf("drill --mix app %s: %v: %s", args, err, output)
		}
	}
}
