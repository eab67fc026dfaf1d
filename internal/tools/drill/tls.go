package drill

import (
	"crypto/rand"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
)

// prepareTLS gives the proxies a certificate that nobody vouches for, unless the user has given one.
func (d *Local) prepareTLS() error {
	authority, err := control.NewAuthority(rand.Text() + rand.Text())
	if err != nil {
		return err
	}
	cert, key, err := authority.Issue("drill", 365*24*time.Hour)
	if err != nil {
		return err
	}
	path, err := filepath.Abs(filepath.Join(d.Cluster.Dir, "proxy.pem"))
	earlier := d.Cluster.Configure
	d.Cluster.Configure = func(member string, f *config.File) {
		if earlier != nil {
			earlier(member, f)
		}
		if f.Proxy.TLS.Cert == "" {
			f.Proxy.TLS.Cert, f.Proxy.TLS.Key = path, path
		}
	}
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: key})...)
	return errors.Join(err, os.MkdirAll(d.Cluster.Dir, 0o755), os.WriteFile(path, both, 0o600))
}
