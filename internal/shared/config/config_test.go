package config

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const (
	testSecret = "sixteen characters or more"
	head       = "secret = '" + testSecret + "'\n"
	oneNode    = "\n[[node]]\nname = 'db1'\nsql = '127.0.0.1:1'\nagent = '127.0.0.1:2'\n"
)

const byteOrderMark = "\uFEFF"

// load writes the configuration and the named files into a new folder.
func load(t *testing.T, text string, others ...string) (*File, error) {
	t.Helper()
	dir := t.TempDir()
	for files := append(others, "c.toml", text); len(files) > 0; files = files[2:] {
		if err := os.WriteFile(filepath.Join(dir, files[0]), []byte(files[1]), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Load(filepath.Join(dir, "c.toml"))
}

func mustLoad(t *testing.T, text string, others ...string) *File {
	t.Helper()
	f, err := load(t, text, others...)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

var example = strings.ReplaceAll(Example, "file:/etc/holdfast/", "")

func TestTheExampleShowsTheTrueDefaults(t *testing.T) {
	text := strings.Replace(example, `"secret"`, `"`+testSecret+`"`, 1)
	uncommented := regexp.MustCompile(`(?m)^#(\w+ = [^#\n]*)$`).ReplaceAllString(text, "$1")
	if want, got := mustLoad(t, text), mustLoad(t, uncommented); !reflect.DeepEqual(want, got) {
		t.Errorf("the defaults are\n%v\nbut the example shows\n%v", want.Entries(), got.Entries())
	}
}

func TestEveryKeyIsInTheExampleAndTheManual(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	everything := source{text: regexp.MustCompile(`(?m)^#(\w+ = )`).ReplaceAll([]byte(Example), []byte("$1"))}
	lines := everything.lines()
	for _, k := range allKeys() {
		if k.name != "node" && lines[strings.Replace(k.name, "node.", "node[1].", 1)] == 0 {
			t.Errorf("holdfast.toml lacks %s", k.name)
		}
		if k.name != "node" && !bytes.Contains(manual, []byte("`"+k.name+"`")) {
			t.Errorf("docs/configuration.md lacks %s", k.name)
		}
	}
}

func TestMistakesAreNamedWithTheirLine(t *testing.T) {
	for text, want := range map[string]string{
		"[proxy]\nlisen = ':1'":                      ":3: unknown key proxy.lisen; the nearest is proxy.listen",
		"listen = ':1'":                              ":2: unknown key listen; the nearest is proxy.listen",
		"[proxy]\nbackends = 4":                      ":3: unknown key proxy.backends; the nearest is backends",
		"[proxy.limit]\nclients = 1":                 ":2: unknown key proxy.limit; the nearest is proxy.limits",
		"[[nodes]]\nname = 'a'":                      ":2: unknown key nodes; the nearest is node",
		"[proxy]\nreplica-reads = false":             ":3: unknown key proxy.replica-reads; the nearest is proxy.replica_reads",
		"[proxy]\nmax_client_conn = 5":               ":3: unknown key proxy.max_client_conn; the nearest is proxy.limits.clients",
		"backends = '4'":                             ":2: backends: the value must be a whole number, without quotes",
		"backends = 0":                               ":2: backends: must be at least 1",
		"backends = 4\nbackends = 5":                 ":3: ",
		"[proxy]\nreplica_reads = 'no'":              ":3: proxy.replica_reads: the value must be true or false",
		"[proxy]\nreplica_reads = off":               ":3: ",
		"[proxy]\nlisten = 6432":                     ":3: proxy.listen: the value must be a string in quotes",
		"[proxy]\nlisten = '6432'":                   `:3: proxy.listen: "6432" is not an address`,
		"[proxy]\nlisten = '*:6432'":                 `:3: proxy.listen: "*" is not a host; "0.0.0.0:6432" listens`,
		"[proxy]\nconsistency = 'eventual'":          `:3: proxy.consistency: "eventual" is not one of global, session`,
		"[proxy]\nreplica_wait = 10":                 `:3: proxy.replica_wait: "10" is not a duration`,
		"[proxy.limits]\nclients = 0":                ":3: proxy.limits.clients: must be above zero",
		"[proxy.limits]\nqueue_timeout = '0s'":       ":3: proxy.limits.queue_timeout: must be above zero",
		"[proxy.limits]\nmessage_size = 'big'":       `:3: proxy.limits.message_size: "big" is not a size`,
		"[proxy.limits]\nmessage_size = '1,5GB'":     `:3: proxy.limits.message_size: "1,5GB" is not a size`,
		"[[proxy.quota]]\nmax_percent = 0":           ":3: proxy.quota[1].max_percent: must be from 1 to 100",
		"[[proxy.quota]]\nmin_percent = 100":         ":3: proxy.quota[1].min_percent: leaves nothing",
		"[[proxy.quota]]\nweight = 0":                ":3: proxy.quota[1].weight: must be from",
		"[[proxy.quota]]\n[[proxy.quota]]":           "proxy.quota[2]: would never apply",
		"[proxy.tls]\ncert_file = 'a'":               ":3: proxy.tls.cert_file: needs key_file too",
		"[agent]\nname = 'db9'":                      `:3: agent.name: no [[node]] is named "db9"`,
		"[agent.settings]\nauto_explain.log = 1":     "agent.settings.auto_explain: must be a string",
		"[[node]]\nname = 'x'\nsql = '0.0.0.0:1'":    `:4: node[1].sql: "0.0.0.0:1" names no host`,
		"[[node]]\nname = 'x'\nsql = '127.0.0.1:1'":  `node[2].sql: "127.0.0.1:1" is also node[1].sql`,
		"[[node]]\nname = 'x'\nsql = '127.0.0.1:9'":  `:2: node[1].agent: is missing`,
		"version = 2\nsomething_new = true":          ":2: version: format 2 needs a newer holdfast",
		"[proxy]\nlisten = \u201c127.0.0.1:1\u201d ": ":3: this line has a no-break space or a curly quote",
		"backends\u00a0= 4":                          ":2: this line has a no-break space",
	} {
		if _, err := load(t, head+text+oneNode); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q\n got %v\nwant %s", text, err, want)
		}
	}
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	text := head + "# Zoë's\n[proxy.limits]\nmessage_size = '1 MiB'\nqueue_timeout = '1.5s'\n" + oneNode
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	for _, saved := range []string{text, byteOrderMark + text, strings.ReplaceAll(text, "\n", "\r\n"), utf16, strings.TrimSpace(text)} {
		f := mustLoad(t, saved)
		if l := f.Proxy.Limits; f.Secret != testSecret || l.Message.Bytes != 1<<20 || l.QueueTimeout.Duration != 1500*time.Millisecond {
			t.Errorf("%q was read as %v", saved, f.Entries())
		}
	}
}

func TestASecretInUTF16IsReadRightlyOrRefused(t *testing.T) {
	const text = "secret = 'file:secret'" + oneNode
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		marked, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(testSecret + "\r\n")
		if err != nil {
			t.Fatal(err)
		}
		if f := mustLoad(t, text, "secret", marked); f.Secret != testSecret {
			t.Errorf("%q was read as %q", marked, f.Secret.Reveal())
		}
		if _, err := load(t, text, "secret", marked[2:]); err == nil || !strings.Contains(err.Error(), "not in UTF-8") {
			t.Errorf("%q gave %v", marked[2:], err)
		}
	}
	const random = "\x93\x00\xc1" + testSecret
	if f := mustLoad(t, text, "secret", random); f.Secret != random {
		t.Errorf("%q was read as %q", random, f.Secret.Reveal())
	}
}

func TestSecretsComeFromFilesAndTheEnvironment(t *testing.T) {
	t.Setenv("HOLDFAST_TEST_SECRET", testSecret)
	for _, reference := range []string{"file:secret", "env:HOLDFAST_TEST_SECRET"} {
		if f := mustLoad(t, "secret = '"+reference+"'"+oneNode, "secret", byteOrderMark+testSecret+"\r\n"); f.Secret != testSecret {
			t.Errorf("%s gave %q", reference, f.Secret.Reveal())
		}
	}
	for _, reference := range []string{"file:absent", "env:HOLDFAST_TEST_UNSET", "short"} {
		if _, err := load(t, "secret = '"+reference+"'"+oneNode); err == nil || !strings.Contains(err.Error(), ":1: secret: ") {
			t.Errorf("%s gave %v", reference, err)
		}
	}
}

func TestAHostNeedsOnlyItsOwnSecrets(t *testing.T) {
	f := mustLoad(t, head+"[agent]\nname = 'db1'\nsuperuser_password = 'file:absent'"+oneNode)
	if _, err := f.Self(); err == nil || f.ProxySecrets() != nil || f.Agent.SuperuserPassword != "" {
		t.Errorf("an agent gets %v and a proxy %v", err, f.ProxySecrets())
	}
}

func TestSecretsAreNeverShown(t *testing.T) {
	f := mustLoad(t, head+"[agent.settings]\narchive_command = '"+testSecret+"'"+oneNode)
	var shown bytes.Buffer
	fmt.Fprint(&shown, f.Entries())
	f.Agent.Settings = nil
	fmt.Fprintf(&shown, "%v %+v %#v %q", f, f, f, f.Secret)
	slog.New(slog.NewTextHandler(&shown, nil)).Info("", "file", f, "secret", f.Secret)
	if err := json.NewEncoder(&shown).Encode(f); err != nil {
		t.Fatal(err)
	}
	for _, broken := range []string{"secret = " + testSecret, "secret = '" + testSecret, "secret = ['" + testSecret + "']", "secrets = '" + testSecret + "'"} {
		_, err := load(t, broken)
		fmt.Fprint(&shown, err)
	}
	if strings.Contains(shown.String(), "sixteen") {
		t.Errorf("the secret is in %s", &shown)
	}
}

func TestMarshalIsReadBack(t *testing.T) {
	f := mustLoad(t, head+"routes = {'a:1' = 'b:2'}\n[proxy]\nhttp = ''\nreplica_reads = false\nhba_file = 'hba'\n[agent]\nsettings = {'a.b' = 1, c = 'd'}"+oneNode)
	text, err := f.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	if again := mustLoad(t, string(text)); !reflect.DeepEqual(f, again) || !filepath.IsAbs(f.Proxy.HBA) {
		t.Errorf("%v\nbecame\n%v", f.Entries(), again.Entries())
	}
}
