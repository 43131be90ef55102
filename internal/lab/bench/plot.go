package bench

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// The plot's geometry, in pixels.
const (
	plotWidth, plotHeight = 960, 560
	plotLeft, plotRight   = 76, 936
	lagTop, lagBottom     = 84, 384
	rateTop, rateBottom   = 424, 514
)

const (
	textColor = "#24292f"
	gridColor = "#d8dee4"
)

// seriesColors are from the Okabe-Ito palette, which stays distinct with color vision deficiencies.
var seriesColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}

// plot draws on a shared time axis.
type plot struct {
	strings.Builder
	seconds float64
}

// renderPlot returns an SVG image of each system's lag, on a logarithmic scale, above the primary's booking rate.
func renderPlot(result *Result) string {
	load := result.Load
	p := &plot{seconds: load.Seconds}
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" width="%[1]d" height="%[2]d" viewBox="0 0 %[1]d %[2]d" font-family="sans-serif" font-size="12">`+"\n", plotWidth, plotHeight)
	p.drawRectangle(0, 0, plotWidth, plotHeight, "#ffffff")
	fmt.Fprintf(p, `<text x="%d" y="24" font-size="15" font-weight="bold" fill="%s">Commit-to-visible lag of the slowest replica at %.0f bookings/s</text>`+"\n",
		plotLeft, textColor, result.Options.BookingRate)

	for _, rebill := range load.Rebills {
		left, right := p.getX(rebill.StartSeconds), p.getX(rebill.EndSeconds)
		p.drawRectangle(left, lagTop, right-left, lagBottom-lagTop, "#f3efe4")
		p.drawRectangle(left, rateTop, right-left, rateBottom-rateTop, "#f3efe4")
		p.drawText((left+right)/2, lagBottom-6, "middle", textColor, rebill.formatName())
	}
	p.drawTimeAxis()
	p.drawLag(load.Systems)
	p.drawRate(load.BookingRates, result.Options.BookingRate)
	if kill := load.Kill; kill != nil {
		x := p.getX(kill.Seconds)
		p.drawLine(x, lagTop, x, lagBottom, textColor)
		p.drawText(x-4, lagTop+14, "end", textColor, kill.Node+" killed")
	}
	p.WriteString("</svg>\n")
	return p.String()
}

func (p *plot) getX(seconds float64) float64 {
	return plotLeft + (plotRight-plotLeft)*min(seconds/p.seconds, 1)
}

func (p *plot) drawTimeAxis() {
	step := math.Pow(10, math.Floor(math.Log10(p.seconds)))
	if p.seconds/step < 2 {
		step /= 5
	} else if p.seconds/step < 5 {
		step /= 2
	}
	for seconds := 0.0; seconds <= p.seconds; seconds += step {
		p.drawLine(p.getX(seconds), rateBottom, p.getX(seconds), rateBottom+4, textColor)
		p.drawText(p.getX(seconds), rateBottom+18, "middle", textColor, fmt.Sprintf("%.4g", seconds))
	}
	p.drawText((plotLeft+plotRight)/2, rateBottom+36, "middle", textColor, "time of the commit (s)")
}

func (p *plot) drawLag(systems []SystemResult) {
	decadeCount := 4.0
	for _, system := range systems {
		decadeCount = max(decadeCount, math.Ceil(math.Log10(system.Lag.Max)))
	}
	getY := func(milliseconds float64) float64 {
		return lagBottom - (lagBottom-lagTop)*math.Log10(max(milliseconds, 1))/decadeCount
	}
	for decade := range int(decadeCount) + 1 {
		milliseconds := math.Pow10(decade)
		p.drawGridLine(getY(milliseconds), formatMilliseconds(milliseconds))
	}
	boundY := getY(toMilliseconds(lagBound))
	fmt.Fprintf(p, `<path d="M%d %.1fH%d" stroke="#8c959f" stroke-dasharray="5 4"/>`+"\n", plotLeft, boundY, plotRight)
	p.drawText(plotLeft-8, boundY+4, "end", textColor, formatMilliseconds(toMilliseconds(lagBound)))

	// The first system is drawn last, on top.
	for index := len(systems) - 1; index >= 0; index-- {
		system, color := systems[index], seriesColors[index%len(seriesColors)]
		p.drawSeries(system.LagTimeline, getY, color)
		x, y := plotLeft+float64(index%2)*430, 44+float64(index/2)*16
		p.drawRectangle(x, y-6, 16, 4, color)
		p.drawText(x+22, y, "start", textColor, fmt.Sprintf("%s (%d): p99 %s, max %s",
			system.Name, len(system.Replicas), formatMilliseconds(system.Lag.P99), formatMilliseconds(system.Lag.Max)))
	}
}

func (p *plot) drawRate(rates []Point, offeredRate float64) {
	top := 1.25 * offeredRate
	for _, point := range rates {
		top = max(top, point.Value)
	}
	getY := func(rate float64) float64 { return rateBottom - (rateBottom-rateTop)*rate/top }
	for _, rate := range []float64{0, offeredRate / 2, offeredRate} {
		p.drawGridLine(getY(rate), fmt.Sprintf("%.0f", rate))
	}
	p.drawText(plotLeft, rateTop-8, "start", textColor, "bookings committed on the primary per second")
	p.drawSeries(rates, getY, textColor)
}

func formatMilliseconds(milliseconds float64) string {
	if milliseconds < 999.5 {
		return fmt.Sprintf("%.3g ms", milliseconds)
	}
	return fmt.Sprintf("%.4g s", math.Round(milliseconds/10)/100)
}

func (p *plot) drawSeries(points []Point, getY func(float64) float64, color string) {
	fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="1.5" stroke-linejoin="round" points="`, color)
	for _, point := range points {
		fmt.Fprintf(p, "%.1f,%.1f ", p.getX(point.Seconds), getY(point.Value))
	}
	p.WriteString("\"/>\n")
}

func (p *plot) drawGridLine(y float64, label string) {
	p.drawLine(plotLeft, y, plotRight, y, gridColor)
	p.drawText(plotLeft-8, y+4, "end", textColor, label)
}

func (p *plot) drawLine(x1, y1, x2, y2 float64, color string) {
	fmt.Fprintf(p, `<line x1="%.1f" y1="%.1f" x2="%.1f" y2="%.1f" stroke="%s"/>`+"\n", x1, y1, x2, y2, color)
}

func (p *plot) drawRectangle(x, y, width, height float64, color string) {
	fmt.Fprintf(p, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"/>`+"\n", x, y, width, height, color)
}

func (p *plot) drawText(x, y float64, anchor, color, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}
