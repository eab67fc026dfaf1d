package main

import (
	"fmt"
	"html"
	"strings"
	"time"

	"holdfast/internal/tools/drill/report"
)

// A curve is what one side's clients got across a fault.
type curve struct {
	side   string
	report *report.Report
	fault  time.Time
}

const (
	plotLead   = 2 * time.Second
	plotLeft   = 50
	plotWidth  = 700
	plotHeight = 90  // of each side's chart
	plotPitch  = 140 // from one chart to the next
	// plotStep is the width of the report's windows.
	plotStep = 100 * time.Millisecond
)

// writes gives the writes that were acknowledged in each step, from plotLead before the fault until span after it.
func (c curve) writes(span time.Duration) []int {
	counts := make([]int, (plotLead+span)/plotStep)
	for _, w := range c.report.Timeline {
		if since := time.UnixMilli(w.Start).Sub(c.fault.Add(-plotLead)); since >= 0 && int(since/plotStep) < len(counts) {
			counts[since/plotStep] = w.Writes
		}
	}
	return counts
}

// plot draws the curves as an SVG image, one below the other and on one scale.
func plot(curves []curve, span time.Duration) string {
	most := 1
	for _, c := range curves {
		for _, n := range c.writes(span) {
			most = max(most, n)
		}
	}
	x := func(sinceFault time.Duration) int {
		return plotLeft + int(plotWidth*(plotLead+sinceFault)/(plotLead+span))
	}
	bottom := plotPitch * len(curves)
	var svg strings.Builder
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`+"\n"+
		`<rect width="100%%" height="100%%" fill="#fff"/>`+"\n", plotLeft+plotWidth+20, bottom+40)
	for i, c := range curves {
		base := plotPitch*(i+1) - 10
		fmt.Fprintf(&svg, `<text x="%d" y="%d"><tspan font-weight="bold">%s:</tspan> longest wait %.2f s, %.0f errors, %d sessions dropped</text>`+"\n",
			plotLeft, base-plotHeight-12, html.EscapeString(c.side), c.report.LongestWait/1000, errorCount(c.report), c.report.Dropped)
		fmt.Fprintf(&svg, `<g text-anchor="end"><text x="%d" y="%d">%d</text><text x="%[1]d" y="%[4]d">0</text></g>`+"\n",
			plotLeft-5, base-plotHeight+10, most*int(time.Second/plotStep), base)
		counts := c.writes(span)
		fmt.Fprintf(&svg, `<path fill="#2b6cb0" transform="translate(%d %d) scale(%.4f %.4f)" d="M0 0`,
			plotLeft, base, plotWidth/float64(len(counts)), -plotHeight/float64(most))
		for _, n := range counts {
			fmt.Fprintf(&svg, "V%dh1", n)
		}
		fmt.Fprintf(&svg, `V0z"/>`+"\n"+`<path stroke="#c53030" d="M%d %dv%d"/>`+"\n", x(0), base, -plotHeight)
	}
	svg.WriteString(`<g text-anchor="middle">`)
	for at := time.Duration(0); at <= span; at += span / 5 {
		fmt.Fprintf(&svg, `<text x="%d" y="%d">%.0f s</text>`, x(at), bottom+8, at.Seconds())
	}
	fmt.Fprintf(&svg, "\n"+`<text x="%d" y="%d">Writes acknowledged a second. The primary fails at the red line.</text></g>`+"\n</svg>\n", plotLeft+plotWidth/2, bottom+30)
	return svg.String()
}
