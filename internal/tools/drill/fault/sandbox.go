package fault

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
)

const (
	// subnet is reserved for documentation, and the sandbox has no route out of it.
	subnet     = "192.0.2."
	routerAddr = subnet + "254"
	// linkEnd sets up either end of a link so that it needs no ARP. New namespaces
	// inherit the machine's arp_ignore, under which these addresses would get no answer.
	linkEnd = "address 02:00:00:00:00:01 arp off"
	// diskSize is the most that a node's own disk holds. It takes memory only as it fills.
	diskSize = "4g"
)

// Sandbox is a private network in which each member has a host of its own.
//
// Every host is a network namespace joined to this process's, which routes
// between them. A packet dropped there is lost without a sign to either end, as
// on a real network. All of it vanishes with the last process inside.
type Sandbox struct {
	mu    sync.Mutex
	hosts map[string]string // member to address
	err   error
}

// NewSandbox sets up the router. It refuses unless this process was started by Reenter.
func NewSandbox() (*Sandbox, error) {
	if !Inside() {
		return nil, errors.New("faults of the network or the disks need the drill's sandbox")
	}
	err := errors.Join(
		command("", "mount", "--mkdir", "-t", "tmpfs", "netns", "/run/netns"),
		command("link set lo up\naddress add "+routerAddr+"/32 dev lo\n", "ip", "-batch", "-"),
		os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0o644),
		command("table ip drill { chain faults { type filter hook forward priority 0; }; }\n", "nft", "-f", "-"),
	)
	if err != nil {
		return nil, fmt.Errorf("set up the sandbox, which needs iproute2 and nftables: %w", err)
	}
	return &Sandbox{hosts: map[string]string{}}, nil
}

func command(input, name string, args ...string) error {
	cmd := exec.Command(name, args...) //nolint:noctx // Mending must go through even when the run is interrupted.
	cmd.Stdin = strings.NewReader(input)
	return run(cmd)
}

// Host returns a member's address, and makes its host if that is new.
func (b *Sandbox) Host(member string) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if address, made := b.hosts[member]; made {
		return address
	}
	address := fmt.Sprint(subnet, len(b.hosts)+1)
	b.hosts[member] = address
	fill := strings.NewReplacer("NAME", member, "HOST", address, "ROUTER", routerAddr, "END", linkEnd).Replace
	b.err = errors.Join(b.err,
		command(fill("netns add NAME\nlink add NAME END type veth peer name eth0 END netns NAME\n"+
			"address add ROUTER peer HOST dev NAME\nlink set NAME up\n"), "ip", "-batch", "-"),
		command(fill("link set lo up\naddress add HOST peer ROUTER dev eth0\nlink set eth0 up\n"+
			"route add "+subnet+"0/24 via ROUTER\n"), "ip", "-netns", member, "-batch", "-"),
	)
	return address
}

// Err reports any host that could not be made.
func (b *Sandbox) Err() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.err
}

// Wrap returns the command that runs a program on a member's host.
func (b *Sandbox) Wrap(member string) []string {
	b.Host(member)
	return []string{"nsenter", "--net=/run/netns/" + member}
}

// between matches the packets from some members to others.
func (b *Sandbox) between(from, to []string) string {
	addresses := func(members []string) string {
		var list []string
		for _, member := range members {
			list = append(list, b.Host(member))
		}
		return strings.Join(list, ", ")
	}
	return fmt.Sprintf("ip saddr { %s } ip daddr { %s }", addresses(from), addresses(to))
}

// stopPackets applies the verdict to all of the matches at one instant.
func (b *Sandbox) stopPackets(verdict string, matches []string) error {
	var rules strings.Builder
	for _, match := range matches {
		fmt.Fprintf(&rules, "add rule ip drill faults %s %s\n", match, verdict)
	}
	return command(rules.String(), "nft", "-f", "-")
}

func (b *Sandbox) passPackets() error {
	return command("flush chain ip drill faults\n", "nft", "-f", "-")
}

// MountDisk puts a disk of its own, in memory, at dir.
func (b *Sandbox) MountDisk(dir string) error {
	return command("", "mount", "--mkdir", "-t", "tmpfs", "-o", "mode=755,size="+diskSize, "disk", dir)
}

// UnmountDisk undoes MountDisk, and so discards what the disk held.
func (b *Sandbox) UnmountDisk(dir string) error { return command("", "umount", "--lazy", dir) }

// shrink makes a disk exactly as large as what it holds.
func (b *Sandbox) shrink(dir string) (err error) {
	// The node is writing, and a disk cannot shrink below its content.
	for range 100 {
		var disk syscall.Statfs_t
		if err := syscall.Statfs(dir, &disk); err != nil {
			return err
		}
		if err = b.resize(dir, fmt.Sprint((disk.Blocks-disk.Bfree)*uint64(disk.Bsize))); err == nil {
			break
		}
	}
	return err
}

func (b *Sandbox) grow(dir string) error { return b.resize(dir, diskSize) }

func (b *Sandbox) resize(dir, size string) error {
	return command("", "mount", "-o", "remount,size="+size, dir)
}
