module holdfast/experiments/event-loop

go 1.26.8

require (
	golang.org/x/sys v0.51.0
	holdfast v0.0.0
)

replace holdfast => ../..
