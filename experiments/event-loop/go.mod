module holdfast/experiments/event-loop

go 1.26.8

require (
	golang.org/x/sys v0.51.0
	holdfast v0.0.0
)

require (
	github.com/zeebo/xxh3 v1.2.1 // indirect
	golang.org/x/crypto v0.60.0 // indirect
)

replace holdfast => ../..
