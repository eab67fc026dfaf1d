package config

import (
	"os"
	"testing"
)

// FuzzFile stops short of resolve, which would open the files that the input names.
func FuzzFile(f *testing.F) {
	example, err := os.ReadFile("holdfast.toml")
	if err != nil {
		f.Fatal(err)
	}
	written, _ := Default().Marshal()
	f.Add(example)
	f.Add(written)
	f.Add([]byte("version = 1\n[[node]]\nname = 'a'\nsql = 'a:1'\nagent = '[::1]:2'\n[routes]\n'a:1' = 'b:2'\n[proxy.limits]\nunknown = '1MiB'"))
	f.Add([]byte("\xff\xfeb\x00=\x001\x00"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		file, src, err := decode("fuzz.toml", raw)
		if err != nil {
			return
		}
		_ = src.report(file.check())
		text, err := file.Marshal()
		if err == nil {
			_, _, err = decode("written.toml", text)
		}
		if err != nil {
			t.Fatalf("%v in\n%s", err, text)
		}
	})
}
