#!/bin/bash
# Removes each safeguard of the witnesses in turn, in a copy of the tree, and says which tests notice. Arguments choose mutants by name.
set -eu
tree=$(mktemp -d) chosen=" $* "
trap 'rm -rf "$tree"' EXIT
chmod 755 "$tree"
cd "$(dirname "$0")/../.."
cp -r go.mod go.sum cmd internal test "$tree"
cd "$tree"

verdict() { # name, arguments of go test
	local name=$1 output
	shift
	if output=$(go test -count=1 "$@" 2>&1); then
		printf '; %s passes' "$name"
	else
		printf '; %s FAILS (%s)' "$name" "$(grep -m1 -E '_test.go:[0-9]+: |^panic|build failed' <<<"$output" | sed 's/.*_test.go:[0-9]*: //' | cut -c1-150)"
	fi
}

mutant() { # name, file, sed program
	[[ $chosen == "  " || $chosen == *" $1 "* ]] || return 0
	cp "internal/$2" original
	sed -i "$3" "internal/$2"
	cmp -s original "internal/$2" && echo "$1: does not apply" && exit 1
	printf %s "$1"
	if [[ $2 == control/* ]]; then
		verdict control ./internal/control/... -run 'Witness|Settlement'
	else
		verdict simulation ./internal/relay -run ByTheWordOfWitnesses -schedules 100
	fi
	verdict servers ./test/faults -run RealWitnesses
	echo
	mv original "internal/$2"
}

mutant never-asked route/witness.go 's/return f.Latest.Settled != 0 &&/return false \&\&/'
mutant one-too-many route/witness.go 's/len(heard.sorted)-control.QuorumOf(len(heard.sorted))/max(0, &-1)/'
mutant old-answer route/witness.go 's/w.answered >= t {/w.answered > 0 {/; s/w.acknowledged\[max(t, /w.acknowledged[max(min(t, w.answered), /'
mutant silent-has-nothing route/witness.go 's/most := unknown/most := unknown * 0/'
mutant unsettled route/witness.go 's/ || f.Latest.Settled == 0 || / || len(f.Latest.Replicas) == 0 || /; s/return f.Latest.Settled != 0 &&/return/'
mutant earlier-voters route/witness.go 's/max(f.Latest.Settled, f.fresh/max(f.fresh/'
mutant earlier-receivers route/witness.go 's/ f.fresh\[f.slot(heard.since)\],//'
mutant unlisted-voter control/server/settlement.go 's/ || len(s.replicas) != len(after.Voters)//'
mutant changed-voters control/server/settlement.go 's/ || t.version != after.Version || t.rule != s.Rule//'
mutant later-receiver control/server/witness.go 's/ && now.Source == first.Source//'
mutant other-epoch control/server/witness.go 's/ || r.FormValue("epoch") != strconv.FormatUint(first.Epoch, 10)/ || strconv.Itoa(0) == ""/'
mutant replayed-only control/pgservices/receiver.go 's/greatest(flushed_lsn, pg_last_wal_replay_lsn())/pg_last_wal_replay_lsn()/'
