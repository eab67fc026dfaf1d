#!/bin/bash
# Removes each safeguard of held replies in turn, in a copy of the tree, and names the tests of internal/relay that notice.
set -eu
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
cd "$(dirname "$0")/../.."
cp -r go.mod go.sum internal "$tree"
cd "$tree/internal/relay"

mutant() { # name, file, sed program
	cp "$2" original
	sed -i "$3" "$2"
	cmp -s original "$2" && echo "$1: does not apply" && exit 1
	caught=$(go test -timeout 100s -run 'Skip|Held|Lost|Lease|Notifications|Proven|Outlives|LoneWrite|Overruns|Timeout|TimeLimit|Terminate' -schedules 100 . 2>&1 |
		grep -o '^--- FAIL: [A-Za-z]*\|^panic\|build failed' | sed 's/.*Test//' | sort -u | xargs)
	echo "$1: ${caught:-NOT CAUGHT}"
	mv original "$2"
}

mutant rows output.go '/^\ts.heard()$/d'
mutant errors replies.go '/^\ts.heard()$/d'
mutant parts output.go 's/w.tagAt = 0; w.unproven != 0/w.tagAt = 0; false/'
mutant whole-part hold.go 's/!s.give(w.promised)/!s.give(portion{size: len(w.held)})/'
mutant lease hold.go 's/!s.w.replica && r.frontier.Holds(r.now)/!s.w.replica \&\& r.frontier.Latest.Hold/'
mutant commit async.go 's/w.unproven = s.r.frontier.LazyTicket()/_ = w/'
mutant no-xid async.go 's/case !w.logged:/case false:/'
mutant cut-short async.go 's/case !w.needBarrier && !w.aborted:/case !w.aborted:/'
mutant failed-commit async.go 's/case !w.needBarrier && !w.aborted:/case !w.needBarrier:/'
mutant trusted recover.go 's/ && w.unproven == 0 && (w.token/ \&\& (w.token/'
mutant rerun epoch.go 's/s.outlivedEpoch()/s.rerun()/'
mutant old-ticket epoch.go '/s.outlivedEpoch()/d'
mutant rolled-back recover.go 's/w.asked > 0 || w.unproven != 0 ||/w.asked > 0 ||/'
mutant settings commit.go 's/w.unproven != 0 && !s.leavesNothing()/false/'
mutant leaver abort.go 's/ || w.epilogue != notSent//'
mutant timeout hold.go 's/return (w.unproven != 0 || w.heldAt != 0)/return false/'
mutant notifications notifications.go 's/case first && !r.frontier.Holds(r.now):/case first:/'
mutant doom recover.go 's/case killed != nil:/case lost == "":/'
mutant no-limit writestack.go '/s.run(sqlLimitTime, support)/d'
mutant overrun commit.go 's/case w.overran && s.leavesNothing():/case false:/'
mutant prelude enter.go 's/if !s.prelude(stmts, bind) {/if s.prelude(stmts, bind); true {/'
mutant parse follow.go 's/e.st != nil && e.name != ""/false \&\& e.st != nil/'
mutant late-timeout commit.go 's/.role = optional$/.role = closing/'
mutant timed-commit writestack.go '/s.run(sqlLiftLimit, closing)/d'
mutant bystanders recover.go 's/if s == served {/if s == served || true {/'
