#!/bin/bash
# Runs the drill on each mutant, or on those named, in a copy of the tree. It fails
# unless the drill finds the promise broken that the patch names. It needs root.
# PORT, PG_BIN and LOGS choose the first port, the servers and the folder for the reports.
set -eu
cd "$(dirname "$0")/../.."
logs=${LOGS:-$(mktemp -d)} tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
chmod 755 "$tree"
mkdir -p "$logs"
cp -r go.mod go.sum cmd internal experiments/mutants "$tree"
cd "$tree"
(($#)) || set -- mutants/*.patch

status=0
for name; do
	name=$(basename "$name" .patch)
	patch=mutants/$name.patch log=$logs/$name.log
	promise=$(sed -n 's/^Breaks: //p' "$patch")
	read -ra flags < <(sed -n 's/^Flags: //p' "$patch")
	git apply "$patch"
	go build -trimpath -o holdfast ./cmd/holdfast
	git apply -R "$patch"
	./holdfast drill --engine postgres ${PG_BIN:+--pg-bin "$PG_BIN"} ${PORT:+--port "$PORT"} --dir "$tree/$name" \
		--mix busy --rate 600 --sessions 150 --think 3ms "${flags[@]}" >"$log" 2>&1 || true
	rm -rf "${tree:?}/$name"
	# A slow machine breaks P7's limit on waits without any mutant.
	if grep "^$promise: " "$log" | grep -qv 'one statement waited'; then
		echo "$name: caught, $(grep "^$promise .*VIOLATED" "$log" | sed 's/ .*VIOLATED */ has /')"
	else
		echo "$name: NOT CAUGHT as $promise; see $log"
		status=1
	fi
done
exit "$status"
