# Set-up shared by the scripts in this folder. Each function installs only what
# is missing, and says so first.
# shellcheck shell=bash

export HOLDFAST_PG18=${HOLDFAST_PG18:-/opt/holdfast/pg18}
export HOLDFAST_HELM=${HOLDFAST_HELM:-/opt/holdfast/helm} HOLDFAST_KUBERNETES=${HOLDFAST_KUBERNETES:-/opt/holdfast/kubernetes}

say() { printf '==> %s\n' "$*" >&2; }

die() {
	printf 'error: %s\n' "$*" >&2
	exit 1
}

have() { command -v "$1" >/dev/null; }

# retry repeats a command that fetches something, since a registry may fail for
# a moment, and a machine that has just started may be installing packages itself.
retry() {
	local pause
	for pause in 2 10 30 60; do
		"$@" && return
		say "that failed; trying again in $pause s: $*"
		sleep "$pause"
	done
	"$@"
}

as_root() {
	if [ "$(id -u)" = 0 ]; then
		"$@"
	else
		have sudo || die "this step needs root, and there is no sudo: $*"
		sudo "$@"
	fi
}

need_debian() {
	have dpkg-query || die "this is not a Debian system; install these yourself and run the go command at the end of $0: $*"
	local package missing=()
	for package; do
		[ "$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null)" = installed ] || missing+=("$package")
	done
	[ ${#missing[@]} -gt 0 ] || return 0
	say "installing Debian packages: ${missing[*]}"
	retry install_debian "${missing[@]}"
}

install_debian() {
	as_root apt-get update -qq || say "not every package list could be updated" # the install shows whether that matters
	as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends \
		-o DPkg::Lock::Timeout=300 "$@" >/dev/null
}

# The SQL parser is C, so the build needs a C compiler as well as Go.
need_compilers() {
	have go || die "Go 1.21 or newer must be on PATH (it fetches the version in go.mod itself); see go.dev/doc/install"
	retry go version >/dev/null
	have "$(go env CC)" || need_debian gcc libc6-dev
}

# need_modules fetches what the packages and tests of a Go module import: of this
# one, or of those in the given folders.
need_modules() {
	local folder
	for folder in "${@:-.}"; do
		retry go -C "$folder" list -deps -test ./... >/dev/null
	done
}

need_postgres15() { need_debian postgresql-15 postgresql-client-15; }

# Patroni's tests need output_plugin_libraries, which a machine's own PostgreSQL 15 may be too old to have.
need_recent_postgres15() {
	need_postgres15
	dpkg --compare-versions "$(dpkg-query -W -f '${Version}' postgresql-15)" lt 15.19 || return 0
	say "upgrading Debian's PostgreSQL 15, since the tests need 15.19 or newer"
	retry install_debian postgresql-15 postgresql-client-15
}

need_postgres18() {
	[ ! -x "$HOLDFAST_PG18/bin/postgres" ] || return 0
	have micromamba || die "PostgreSQL 18 comes from conda-forge, and micromamba is not on PATH.
Install micromamba, or set HOLDFAST_PG18 to the folder that holds bin/postgres of any PostgreSQL 18
with its contrib modules, such as /usr/lib/postgresql/18."
	install_conda "$HOLDFAST_PG18" postgresql=18
}

# install_conda takes a folder, and the package of conda-forge to put there.
install_conda() {
	say "installing $2 from conda-forge into $1"
	local parent
	parent=$(dirname "$1")
	if ! { mkdir -p "$parent" 2>/dev/null && [ -w "$parent" ]; }; then
		as_root install -d -o "$(id -u)" "$1"
	fi
	retry micromamba create -y -q -p "$1" -c conda-forge "$2"
}

need_drivers() {
	need_debian libpostgresql-jdbc-java libhikaricp-java default-jdk-headless \
		python3-psycopg2 python3-psycopg python3-asyncpg python3-sqlalchemy python3-django \
		python3-pyodbc odbc-postgresql php-cli php-pgsql libdbd-pg-perl ruby-pg ruby-activerecord
	need_modules
	need_modules "$(go list -m -f '{{.Dir}}' github.com/jackc/pgx/v5)" # for its own tests
	{ have node && have npm; } || need_debian nodejs npm
	local project=test/drivers/testdata/node
	if [ -f $project/package-lock.json ] && [ ! -d $project/node_modules ]; then
		say "installing node-postgres from npm into $project"
		retry npm ci --silent --prefix $project
	fi
}

# need_locale is for the drill's --production.
need_locale() {
	[ "$(env LC_ALL=de_DE.UTF-8 locale charmap 2>/dev/null)" != UTF-8 ] || return 0
	need_debian locales
	say "adding the locale de_DE.UTF-8"
	as_root localedef -i de_DE -f UTF-8 de_DE.UTF-8
}

need_browser() { have chromium || need_debian chromium; }

need_patroni() { need_debian patroni python3-etcd etcd-server etcd-client; }

# need_linter leaves the linter's path in $linter.
need_linter() {
	local version=v2.15.0
	linter=$PWD/.tools/$version/golangci-lint
	[ ! -x "$linter" ] || return 0
	say "building golangci-lint $version into .tools"
	GOBIN=$(dirname "$linter") retry go install "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$version"
}

build() {
	say "building bin/holdfast (the first build takes a few minutes)"
	go build -o bin/holdfast ./cmd/holdfast
}

need_helm() { [ -x "$HOLDFAST_HELM/bin/helm" ] || install_conda "$HOLDFAST_HELM" kubernetes-helm; }

need_kubernetes() { [ -x "$HOLDFAST_KUBERNETES/bin/kube-apiserver" ] || install_conda "$HOLDFAST_KUBERNETES" kubernetes-server; }

# The binary is static but for libc, so each module's licence travels with it.
third_party_licences() {
	go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/holdfast | sort -u |
		while read -r module dir; do
			printf '\n======== %s\n\n' "$module"
			find "$dir" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) -print0 |
				sort -z | xargs -0r cat
		done
}
