module holdfast/experiments/login-storm

go 1.26.8

require holdfast v0.0.0

require (
	github.com/xdg-go/stringprep v1.0.5 // indirect
	github.com/zeebo/xxh3 v1.2.1 // indirect
	golang.org/x/sys v0.51.0 // indirect
	golang.org/x/text v0.44.0 // indirect
)

replace holdfast => ../..
