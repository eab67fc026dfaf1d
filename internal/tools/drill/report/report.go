// Package report turns a drill's record into verdicts and figures, merges the
// reports of several load processes, and presents them as text, JSON or HTML.
package report

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"holdfast/internal/tools/drill/check"
)

const (
	formatVersion = 1
	// window is the resolution of the timeline.
	window = 100 * time.Millisecond
)

// Millis is a length of time in milliseconds.
type Millis float64

func millis(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

func (m Millis) String() string {
	switch {
	case m >= 1000:
		return fmt.Sprintf("%.2f s", m/1000)
	case m >= 100:
		return fmt.Sprintf("%.0f ms", m)
	default:
		return fmt.Sprintf("%.1f ms", m)
	}
}

// Rescue counts the transactions that were open during an outage.
type Rescue struct {
	Interrupted int `json:"interrupted"`
	Rescued     int `json:"rescued"` // of those, the ones that were acknowledged
}

func (r *Rescue) add(other Rescue) {
	r.Interrupted += other.Interrupted
	r.Rescued += other.Rescued
}

// Impact is what clients suffered over some stretch of the run. Clients whose
// own proxy was taken away by a fault count only in DroppedWithProxy.
type Impact struct {
	// OtherZonesWait is the longest wait of a client whose proxy is outside the zone that was struck.
	OtherZonesWait Millis `json:"other_zones_wait_ms,omitempty"`

	LongestWait Millis `json:"longest_wait_ms"` // from the scheduled time
	// LongestWriteGap is the longest time without an acknowledged write.
	LongestWriteGap Millis `json:"longest_write_gap_ms"`
	// P99NormalAfter runs from a fault, or else from the start of the longest
	// wait, until the p99 of each window has been normal for a second.
	P99NormalAfter   Millis         `json:"p99_normal_after_ms"`
	Errors           map[string]int `json:"errors"`      // by code
	ReadErrors       int            `json:"read_errors"` // of those, the ones given to autocommit reads
	Dropped          int            `json:"dropped_sessions"`
	DroppedWithProxy int            `json:"dropped_with_their_proxy"`
	// DroppedWithState counts those that got 08006 for a session advisory lock, a held cursor or a LISTEN.
	DroppedWithState int `json:"dropped_with_their_state"`
	DroppedListeners int `json:"dropped_listeners"` // of those
	// DroppedForASet counts those of Dropped that were ended because a SET of theirs had found no server in time.
	DroppedForASet int `json:"dropped_for_a_set"`
}

// DroppedHolders is the rest of DroppedWithState.
func (i *Impact) DroppedHolders() int { return i.DroppedWithState - i.DroppedListeners }

// Fault is an injected fault, with its impact until the next one.
type Fault struct {
	Name      string `json:"name"`
	Target    string `json:"target"`
	Start     int64  `json:"start_unix_ms"`
	End       int64  `json:"end_unix_ms"`
	Failovers int    `json:"failovers"`
	Replaced  int    `json:"replaced_processes,omitempty"` // workers and keepers
	Async     bool   `json:"async"`                        // it struck while commits were asynchronous
	Impact
}

// Window is one step of the timeline. Waits belong to the window in which the
// operation was due, and counts to the one in which it ended.
type Window struct {
	Start   int64     `json:"unix_ms"`
	Reads   int       `json:"reads"`
	Writes  int       `json:"writes"`
	Errors  int       `json:"errors"`
	P50     Millis    `json:"p50_ms"`
	P99     Millis    `json:"p99_ms"`
	Longest Millis    `json:"longest_ms"`
	Waits   Histogram `json:"waits"`
}

// Report is the result of a drill. The warm-up counts in the verdicts only.
type Report struct {
	Format   int             `json:"format"`
	Verdicts []check.Verdict `json:"verdicts"`
	// Problems lists failures outside the promises, such as a node that did not heal.
	Problems []string `json:"problems,omitempty"`

	Sessions   int     `json:"sessions"`
	Seconds    float64 `json:"seconds"`
	Operations int     `json:"operations"`
	TPS        float64 `json:"tps"` // acknowledged between the warm-up and the end of the schedule
	P50        Millis  `json:"p50_ms"`
	P99        Millis  `json:"p99_ms"`
	Impact

	Reads        int     `json:"reads"`         // acknowledged autocommit reads
	ReadsCounted bool    `json:"reads_counted"` // the proxies said where reads went
	ReplicaReads int     `json:"replica_reads"` // that share of them
	ReplicaShare float64 `json:"replica_share"`
	ZoneReads    int     `json:"zone_reads,omitempty"` // served in their proxy's zone
	ZoneShare    float64 `json:"zone_share,omitempty"`
	// With zones: the part of Reads and of ZoneReads that fell within faults, and ZoneShare without them.
	FaultReads     int     `json:"fault_reads,omitempty"`
	FaultZoneReads int     `json:"fault_zone_reads,omitempty"`
	CalmZoneShare  float64 `json:"calm_zone_share,omitempty"`

	Ordinary   Rescue `json:"ordinary_transactions"`
	Generated  Rescue `json:"transactions_that_saw_generated_values"`
	Repeatable Rescue `json:"repeatable_read_transactions"`
	Replayed   int    `json:"proven_replays"`

	Hazards map[string]*Hazard `json:"hazards,omitempty"`
	LeftOut []string           `json:"left_out,omitempty"` // hazards that need PostgreSQL

	ErrorExamples map[string]string `json:"error_examples"`
	Failovers     int               `json:"failovers"`
	Faults        []Fault           `json:"faults"`
	Timeline      []Window          `json:"timeline"`
}

// Passed reports whether every promise held and nothing else went wrong.
func (r *Report) Passed() bool {
	return len(r.Problems) == 0 && !slices.ContainsFunc(r.Verdicts, func(v check.Verdict) bool { return v.Violations > 0 })
}

// Replaced counts the workers and keepers that faults have ended.
func (r *Report) Replaced() (n int) {
	for _, f := range r.Faults {
		n += f.Replaced
	}
	return n
}

// AsyncFaults counts the faults that struck while commits were asynchronous.
func (r *Report) AsyncFaults() (n int) {
	for _, f := range r.Faults {
		if f.Async {
			n++
		}
	}
	return n
}

// Save writes the report as JSON.
func (r *Report) Save(path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// Load reads a file written by Save.
func Load(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(Report)
	if err := json.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("%s is not a drill report: %w", path, err)
	}
	if r.Format != formatVersion {
		return nil, fmt.Errorf("%s has report format %d; this program reads format %d", path, r.Format, formatVersion)
	}
	if len(r.Verdicts) != int(check.P7) {
		return nil, fmt.Errorf("%s is not a drill report: it has %d verdicts", path, len(r.Verdicts))
	}
	return r, nil
}
