// Package httplimit keeps strangers from taking all of a process's descriptors through an HTTP port.
package httplimit

import (
	"container/list"
	"net"
	"net/http"
	"slices"
	"sync"
)

// Newest returns an http.Server's ConnState that keeps at most so many connections in the given
// states. One more closes the one that has been in its state longest: if newcomers had to wait, a
// stranger's idle connections would shut everybody out.
func Newest(most int, counted ...http.ConnState) func(net.Conn, http.ConnState) {
	var (
		mu     sync.Mutex
		order  list.List
		places = map[net.Conn]*list.Element{}
	)
	return func(conn net.Conn, state http.ConnState) {
		mu.Lock()
		defer mu.Unlock()
		if place, has := places[conn]; has {
			order.Remove(place)
			delete(places, conn)
		}
		if !slices.Contains(counted, state) {
			return
		}
		if places[conn] = order.PushBack(conn); order.Len() > most {
			oldest := order.Remove(order.Front()).(net.Conn)
			delete(places, oldest)
			oldest.Close()
		}
	}
}
