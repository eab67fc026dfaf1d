package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"os"
	"strings"
)

//go:embed page.html
var pageSource string

var page = template.Must(template.New("page").Funcs(template.FuncMap{"verdict": describeVerdict}).Parse(pageSource))

// The size of a chart's plot, in SVG units.
const (
	minPlotWidth   = 1000
	widthPerWindow = 0.5 // a long run scrolls sideways
	plotHeight     = 180
	tickSpacing    = 90
)

type chart struct {
	Title  string
	Levels []mark
	Lines  []line
}

type line struct{ Name, Class, Points string }

// mark is a labelled place on one axis.
type mark struct {
	At    float64
	Label string
}

type band struct {
	X, Width float64
	Label    string
}

// plot maps the timeline onto a chart.
type plot struct {
	windows       []Window
	Width, Height float64
}

func (p plot) x(unixMilli int64) float64 {
	first, last := p.windows[0].Start, p.windows[len(p.windows)-1].Start
	return math.Round(10*p.Width*float64(unixMilli-first)/float64(max(1, last-first))) / 10
}

// line plots a height from 0 to 1 for each window.
func (p plot) line(name, class string, height func(Window) float64) line {
	var points strings.Builder
	for i, w := range p.windows {
		if step := window.Milliseconds(); i > 0 && w.Start-p.windows[i-1].Start > step {
			fmt.Fprintf(&points, "%g,%g %g,%[2]g ", p.x(p.windows[i-1].Start+step), p.Height, p.x(w.Start-step))
		}
		fmt.Fprintf(&points, "%g,%.1f ", p.x(w.Start), p.Height*(1-height(w)))
	}
	return line{name, class, points.String()}
}

func (p plot) waits() chart {
	const lowest, decades = 0.1, 5.5
	height := func(wait Millis) float64 { return min(1, math.Log10(max(lowest, float64(wait))/lowest)/decades) }
	c := chart{Title: "Wait, by the time that the operation was due", Lines: []line{
		p.line("longest", "bad", func(w Window) float64 { return height(w.Longest) }),
		p.line("p99", "second", func(w Window) float64 { return height(w.P99) }),
		p.line("p50", "first", func(w Window) float64 { return height(w.P50) }),
	}}
	for power, label := range []string{"1 ms", "10 ms", "100 ms", "1 s", "10 s"} {
		c.Levels = append(c.Levels, mark{p.Height * (1 - height(Millis(math.Pow10(power)))), label})
	}
	return c
}

func (p plot) replies() chart {
	top := 1.0
	for _, w := range p.windows {
		top = max(top, float64(max(w.Reads, w.Writes, w.Errors)))
	}
	c := chart{Title: "Replies a second", Lines: []line{
		p.line("reads", "first", func(w Window) float64 { return float64(w.Reads) / top }),
		p.line("writes", "second", func(w Window) float64 { return float64(w.Writes) / top }),
		p.line("errors", "bad", func(w Window) float64 { return float64(w.Errors) / top }),
	}}
	for _, share := range []float64{0, 0.5, 1} {
		c.Levels = append(c.Levels, mark{p.Height * (1 - share), fmt.Sprintf("%.0f", share*top/window.Seconds())})
	}
	return c
}

func (p plot) ticks() (ticks []mark) {
	first, last := p.windows[0].Start, p.windows[len(p.windows)-1].Start
	step := max(1, int64(math.Ceil(float64(last-first)/1000*tickSpacing/p.Width)))
	for second := int64(0); first+1000*second <= last; second += step {
		ticks = append(ticks, mark{p.x(first + 1000*second), fmt.Sprintf("%d s", second)})
	}
	return ticks
}

// SaveHTML writes the report and its timeline as one page that needs no other file.
func (r *Report) SaveHTML(path string) error {
	p := plot{windows: r.Timeline, Width: max(minPlotWidth, widthPerWindow*float64(len(r.Timeline))), Height: plotHeight}
	data := map[string]any{
		"Report": r, "Headline": r.headline(), "Figures": r.figures(), "Kinds": r.faultKinds(), "Plot": p, "Outer": p.Width + 90,
	}
	if len(r.Timeline) > 0 {
		var bands []band
		for _, f := range r.Faults {
			label := fmt.Sprintf("%s (%s): longest wait %v, errors %s", f.Name, f.Target, f.LongestWait, describeErrors(f.Errors))
			bands = append(bands, band{p.x(f.Start), max(1, p.x(f.End)-p.x(f.Start)), label})
		}
		data["Charts"], data["Ticks"], data["Bands"] = []chart{p.waits(), p.replies()}, p.ticks(), bands
	}
	var html bytes.Buffer
	if err := page.Execute(&html, data); err != nil {
		return err
	}
	return os.WriteFile(path, html.Bytes(), 0o644)
}
