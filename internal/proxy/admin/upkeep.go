package admin

import (
	"crypto/x509"
	"encoding/pem"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
)

// These metrics are of what runs out or fills up while all seems well.

var fileMetrics = []metric[config.Contents]{
	{"certificate_expiry_timestamp_seconds", "file", "When the first certificate of a file expires, as the proxy last loaded it.", func(files *config.Contents, e emit) {
		for path, text := range *files {
			if first := firstExpiry(text); !first.IsZero() {
				e(float64(first.Unix()), path)
			}
		}
	}},
}

func firstExpiry(text []byte) (first time.Time) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil && (first.IsZero() || cert.NotAfter.Before(first)) {
			first = cert.NotAfter
		}
	}
	return first
}

func ofArchive(name, help string, read func(*control.ArchiveBacklog) float64) metric[control.Retention] {
	return metric[control.Retention]{name, "", help, func(r *control.Retention, e emit) {
		if r.Archive != nil {
			e(read(r.Archive))
		}
	}}
}

func perSlot(name, help string, read func(control.SlotUse) float64) metric[control.Retention] {
	return metric[control.Retention]{name, "slot type", help, func(r *control.Retention, e emit) {
		for _, s := range r.Slots {
			e(read(s), s.Name, s.Type)
		}
	}}
}

var retentionMetrics = []metric[control.Retention]{
	ofArchive("archive_waiting_files", "Files that the primary has yet to archive.", func(a *control.ArchiveBacklog) float64 { return float64(a.Waiting) }),
	ofArchive("archive_wait_seconds", "How long the oldest of those has waited.", func(a *control.ArchiveBacklog) float64 { return a.Oldest }),
	ofArchive("archive_failures_total", "Failed attempts of the primary to archive a file.", func(a *control.ArchiveBacklog) float64 { return float64(a.Failures) }),
	perSlot("slot_retained_bytes", "WAL that a replication slot keeps on the primary.", func(s control.SlotUse) float64 { return float64(s.Retained) }),
	perSlot("slot_active", "1 while it has a consumer.", func(s control.SlotUse) float64 { return flag(s.Active) }),
	perSlot("slot_lost", "1 once WAL that it needs is gone.", func(s control.SlotUse) float64 { return flag(s.Lost) }),
}
