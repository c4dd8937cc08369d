// Package scenario reads scenario files: the cluster, the load, timed faults and expectations.
// Times in a scenario are relative to the start of the load.
package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
)

// Scenario is the content of a scenario file.
type Scenario struct {
	Description string   `toml:"description,omitempty"`
	Nodes       int      `toml:"nodes"`
	Seed        uint64   `toml:"seed"`
	Duration    Duration `toml:"duration"`
	// Rate is that of the reference load, which lasts for the whole Duration.
	Rate float64 `toml:"rate"`
	// Skew is the exponent of the senders' Zipf distribution.
	Skew float64 `toml:"skew"`
	// StartTime is the true time at which Startup ends.
	StartTime time.Time `toml:"start_time"`
	// Startup is the least time between the start of the nodes and the start of the load.
	Startup Duration `toml:"startup"`
	// LeapSecond inserts a leap second at the end of StartTime's month.
	LeapSecond bool `toml:"leap_second,omitempty"`
	// Timeout bounds each wait for the cluster, before and after the load.
	Timeout Duration `toml:"timeout"`
	// SourceError is the error bound that a correct time source claims. 0 selects the default.
	SourceError Duration `toml:"source_error"`
	// Settings are added to each node's config.toml.
	Settings map[string]any `toml:"settings,omitempty"`
	// Draw names the settings, operations and faults from which package draw derives Events.
	Draw []string `toml:"draw,omitempty"`
	// Follower adds a follower of all members to a run on one machine. It needs ExtendedProbes.
	Follower bool `toml:"follower,omitempty"`
	// ExtendedProbes adds deadlines, outcomes, 404s, searches, exports and streams from earlier positions to the probes.
	ExtendedProbes bool `toml:"extended_probes,omitempty"`
	// Proxies passes the peer traffic through proxies although no event needs them.
	Proxies   bool         `toml:"proxies,omitempty"`
	Loads     []Load       `toml:"load,omitempty"`
	Behaviors []Behavior   `toml:"byzantine,omitempty"`
	Events    []Event      `toml:"event,omitempty"`
	Expect    Expectations `toml:"expect"`
}

// Window is a range of scenario time. A zero To means the end of the load.
type Window struct {
	From Duration `toml:"from"`
	To   Duration `toml:"to"`
}

// Load is added to the reference load. Its fields are those of load.Shape.
type Load struct {
	Window
	Rate      float64 `toml:"rate,omitempty"`
	Burst     int     `toml:"burst,omitempty"`
	BatchSize int     `toml:"batch_size,omitempty"`
	BodySize  int     `toml:"body_size,omitempty"`
}

// Behavior is short for a permanent Byzantine event at the start of the load that includes the relay.
// Behavior.Behavior also names the group.
type Behavior struct {
	Behavior string `toml:"behavior"`
	Count    Count  `toml:"count"`
	// FromStart gives the members the behavior before their first start, with empty disks. No relay is known then.
	FromStart bool `toml:"from_start,omitempty"`
}

// Expectations are checked in addition to the promises. A zero limit is not checked.
// Outside an outage, every request to a member that is not impaired must succeed.
type Expectations struct {
	// ResumeWithin extends each outage that more than f faulty members cause.
	ResumeWithin  Duration `toml:"resume_within"`
	CatchUpWithin Duration `toml:"catch_up_within"`
	MaxP99        Duration `toml:"max_p99"`
	MaxStall      Duration `toml:"max_stall"`
	// MaxP99From, unless it is 0, applies MaxP99 to each second from then on, and not to the whole load.
	MaxP99From Duration `toml:"max_p99_from"`
	// MaxTimeWidth applies to the p99 width of the answers of /v1/time.
	MaxTimeWidth Duration `toml:"max_time_width"`
	// MaxBacklogGrowth is in bulletins a second.
	MaxBacklogGrowth float64 `toml:"max_backlog_growth,omitempty"`
	MaxRSSMiB        int64   `toml:"max_rss_mib,omitempty"`
	MaxRelayChanges  int     `toml:"max_relay_changes,omitempty"`
	// LevelOffAfter is the time from which RSS and pending data on disk must stay near their earlier peaks.
	LevelOffAfter Duration `toml:"level_off_after"`
	// AllowIdleBehavior accepts a run in which a Byzantine behavior never acts.
	AllowIdleBehavior bool `toml:"allow_idle_behavior,omitempty"`
	// AllowIdleDiskFault accepts a run in which a fill_disk or fail_sync makes no operation fail.
	AllowIdleDiskFault bool `toml:"allow_idle_disk_fault,omitempty"`
	// AllowOverload accepts 429 as an answer to the load.
	AllowOverload bool                 `toml:"allow_overload,omitempty"`
	Outages       []Window             `toml:"outage,omitempty"`
	Refusals      []RefusalExpectation `toml:"refusal,omitempty"`
	Statuses      []StatusExpectation  `toml:"status,omitempty"`
}

// Values of RefusalExpectation.Service.
const (
	ServicePublish = "publish"
	ServiceTime    = "time"
)

// RefusalExpectation requires 503 for every request in a window.
type RefusalExpectation struct {
	Window
	// Service is empty for both services.
	Service string `toml:"service,omitempty"`
	// AtImpaired selects the impaired members. The default is all other honest members.
	AtImpaired bool `toml:"at_impaired,omitempty"`
}

// StatusExpectation sets how many members each status in a window must name.
type StatusExpectation struct {
	Window
	BadSources   Count `toml:"bad_sources,omitempty"`
	Equivocators Count `toml:"equivocators,omitempty"`
	// IsLive requires that each status says that its node is live.
	IsLive bool `toml:"live,omitempty"`
}

// NewDefault returns the main job without faults. A file changes only the settings that it has.
func NewDefault() *Scenario {
	return &Scenario{
		Nodes: 61, Seed: 1, Duration: Duration{time.Minute}, Rate: 3000, Skew: load.ReferenceSkew,
		StartTime: time.Date(2033, time.March, 14, 9, 26, 53, 0, time.UTC),
		Timeout:   Duration{time.Minute},
		Expect:    Expectations{ResumeWithin: Duration{5 * time.Second}},
	}
}

// ReadFile parses the file at path. The caller overrides settings, then calls Validate.
func ReadFile(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	scenario := NewDefault()
	err = toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(scenario)
	if decodeError, hasLocation := errors.AsType[*toml.DecodeError](err); hasLocation {
		return nil, fmt.Errorf("parse %s:\n%s", path, decodeError.String())
	} else if err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return scenario, nil
}

// WriteFile writes s in the form that ReadFile reads.
func (s *Scenario) WriteFile(path string) error {
	data, err := toml.Marshal(s)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

// GetEnd returns the end of window.
func (s *Scenario) GetEnd(window Window) time.Duration {
	return cmp.Or(window.To.Duration, s.Duration.Duration)
}

// BuildShapes returns the reference load, followed by Loads.
func (s *Scenario) BuildShapes() []load.Shape {
	shapes := []load.Shape{{To: s.Duration.Duration, Rate: s.Rate}}
	for _, item := range s.Loads {
		shapes = append(shapes, load.Shape{
			From: item.From.Duration, To: s.GetEnd(item.Window), Rate: item.Rate, Burst: item.Burst,
			BatchSize: item.BatchSize, BodySize: item.BodySize,
		})
	}
	return shapes
}

// UsesProxies reports whether the peer traffic passes through the harness.
func (s *Scenario) UsesProxies() bool { return s.Proxies || s.HasAction(Partition, Slow, Twin) }

// RemoveFaults returns the same set-up without faults and limits. It keeps the proxies, and
// the slow links that make no member faulty.
func (s *Scenario) RemoveFaults() *Scenario {
	plan := *s
	plan.Description, plan.Behaviors, plan.Proxies, plan.Expect = "", nil, s.UsesProxies(), NewDefault().Expect
	plan.Expect.AllowOverload, plan.Expect.Outages = s.Expect.AllowOverload, s.Expect.Outages
	plan.Events = slices.DeleteFunc(slices.Clone(s.Events), func(event Event) bool {
		return event.Action != Slow || event.Faulty || event.Group != ""
	})
	if len(plan.Events) == 0 {
		plan.Events = nil
	}
	return &plan
}
