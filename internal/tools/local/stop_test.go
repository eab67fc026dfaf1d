package local

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestThePrimaryIsToldLastOfAStop(t *testing.T) {
	c := &Cluster{opts: Options{Dir: t.TempDir()}}
	for _, standby := range []string{"db2", "db3"} {
		dir := c.dataDir(standby)
		if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, "standby.signal"), nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	if last := c.standbysFirst([]*member{{name: "db1"}, {name: "db2"}, {name: "db3"}})[2]; last.name != "db1" {
		t.Errorf("the last is %s", last.name)
	}
}
