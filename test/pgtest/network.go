package pgtest

import (
	"bytes"
	"net"
	"strings"
	"sync"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// Network slows what each node's agent tells the proxies, and the log on its way to each standby.
type Network struct {
	mu        sync.Mutex
	listeners []net.Listener
	delays    map[path]time.Duration
}

// path is the replies of a node's agent, or the log that the node receives.
type path struct {
	node string
	log  bool
}

// StartOnNetwork starts a cluster on a Network, which delays nothing at first.
func StartOnNetwork(t testkit.T, options local.Options) (*testkit.Cluster, *Network) {
	n := &Network{delays: map[path]time.Duration{}}
	t.Cleanup(n.close)
	configure := options.Configure
	options.Configure = func(member string, f *config.File) {
		f.Routes = map[string]string{}
		for _, node := range f.Nodes {
			if strings.HasPrefix(member, "proxy") {
				f.Routes[node.Agent] = n.listen(t, node.Agent, path{node.Name, false})
			} else if node.Name != member {
				f.Routes[node.SQL] = n.listen(t, node.SQL, path{member, true})
			}
		}
		if configure != nil {
			configure(member, f)
		}
	}
	cluster := testkit.StartCluster(t, options)
	t.Cleanup(func() { checkNoPanic(t, cluster) })
	return cluster, n
}

// Delay sets how late a node's agent is heard, and how late the node gets the log.
func (n *Network) Delay(node string, agent, log time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delays[path{node, false}], n.delays[path{node, true}] = agent, log
}

func (n *Network) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, listener := range n.listeners {
		hangUp(listener)
	}
}

func (n *Network) listen(t testkit.T, target string, p path) string {
	listener, err := listen(func(near net.Conn) { n.carry(near, target, p) })
	testkit.Must(t, err)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listeners = append(n.listeners, listener)
	return listener.Addr().String()
}

func (n *Network) carry(near net.Conn, target string, p path) {
	defer hangUp(near)
	far, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go delayed(far, near, func() time.Duration { return 0 })
	delayed(near, far, func() time.Duration {
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.delays[p]
	})
}

// delayed copies until its source ends, and then closes its destination.
func delayed(to, from net.Conn, delay func() time.Duration) {
	type packet struct {
		due  time.Time
		data []byte
	}
	packets := make(chan packet, 4096)
	go func() {
		defer close(packets)
		for chunk := make([]byte, 64<<10); ; {
			size, err := from.Read(chunk)
			if err != nil {
				return
			}
			packets <- packet{time.Now().Add(delay()), bytes.Clone(chunk[:size])}
		}
	}()
	for p := range packets {
		time.Sleep(time.Until(p.due))
		_, _ = to.Write(p.data) // the other direction sees a closed peer
	}
	hangUp(to)
}

// listen serves each connection to a new loopback address on a goroutine of its own.
func listen(serve func(net.Conn)) (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go serve(conn)
		}
	}()
	return listener, nil
}
