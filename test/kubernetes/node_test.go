//go:build pods

package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/net/dns/dnsmessage"

	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/testkit"
)

// dnsLag is how long a new pod's name has no address, or its last one.
const dnsLag = 4 * time.Second

type container struct {
	Command, Args  []string
	VolumeMounts   []struct{ Name, MountPath string }
	Resources      struct{ Limits struct{ Memory string } }
	ReadinessProbe struct {
		Exec    struct{ Command []string }
		HTTPGet struct {
			Path string
			Port int
		}
		PeriodSeconds, TimeoutSeconds, FailureThreshold int
	}
}

type pod struct {
	Metadata struct {
		Name, UID, DeletionTimestamp string
		Labels                       map[string]string
	}
	Spec struct {
		NodeName, Subdomain           string
		InitContainers, Containers    []container
		TerminationGracePeriodSeconds int
		SecurityContext               struct{ RunAsUser, RunAsGroup, FSGroup int }
		Volumes                       []struct {
			Name                  string
			ConfigMap             struct{ Name string }
			Secret                struct{ SecretName string }
			PersistentVolumeClaim struct{ ClaimName string }
		}
	}

	addr   netip.Addr
	delete context.CancelFunc
	first  atomic.Int64 // its container's first process
	ready  atomic.Bool
}

// nodes stands in for the kubelets, the container runtime, the network and DNS. It enforces no limit and no seccomp profile.
type nodes struct {
	*controlPlane
	root     string
	image    struct{ Process struct{ Args, Env []string } }
	pods     sync.Map // those that run, by name
	names    sync.Map // their addresses, as DNS has them
	restarts atomic.Int32
}

func startNodes(c *controlPlane, archive string) *nodes {
	layout, bundle := filepath.Join(c.dir, "oci"), filepath.Join(c.dir, "bundle")
	n := &nodes{controlPlane: c, root: filepath.Join(bundle, "rootfs")}
	testkit.Must(c, shell(`mkdir $1; tar -C $1 -xf $2; umoci unpack --image $1:$(umoci ls --layout $1) $3; rm -r $1`, layout, archive, bundle))
	text, err := os.ReadFile(filepath.Join(bundle, "config.json"))
	testkit.Must(c, errors.Join(err, json.Unmarshal(text, &n.image)))
	c.write("bundle/rootfs/etc/resolv.conf", "nameserver "+bridge+"\n")
	dns, err := net.ListenPacket("udp", bridge+":53")
	testkit.Must(c, err)
	go n.answer(dns)
	var group sync.WaitGroup
	c.Cleanup(group.Wait)
	group.Go(func() { n.watch(&group) })
	return n
}

func shell(script string, args ...string) error {
	if output, err := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, output)
	}
	return nil
}

func (n *nodes) answer(dns net.PacketConn) {
	for packet := make([]byte, 1500); ; {
		size, from, err := dns.ReadFrom(packet)
		var m dnsmessage.Message
		if err != nil || m.Unpack(packet[:size]) != nil {
			return
		}
		question := m.Questions[0]
		m.Response, m.Authoritative, m.Additionals = true, true, nil
		if addr, known := n.names.Load(question.Name.String()); !known {
			m.RCode = dnsmessage.RCodeNameError
		} else if question.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: &dnsmessage.AResource{A: addr.(netip.Addr).As4()}}}
		}
		reply, _ := m.Pack()
		_, _ = dns.WriteTo(reply, from)
	}
}

func (n *nodes) watch(group *sync.WaitGroup) {
	known, addr := map[string]*pod{}, netip.MustParseAddr(bridge)
	for wait.Sleep(n.Context(), 200*time.Millisecond) == nil {
		var list struct{ Items []*pod }
		_ = n.call("GET", namespace+"/pods", "", &list) // it is asked again
		for _, p := range list.Items {
			if p.Spec.NodeName == "" {
				continue
			}
			if known[p.Metadata.UID] == nil {
				var ctx context.Context
				ctx, p.delete = context.WithCancel(n.Context())
				addr = addr.Next()
				known[p.Metadata.UID], p.addr = p, addr
				group.Go(func() {
					if err := n.runPod(ctx, p); err != nil && n.Context().Err() == nil {
						n.Errorf("%s: %v", p.Metadata.Name, err)
					}
				})
			}
			if p.Metadata.DeletionTimestamp != "" {
				known[p.Metadata.UID].delete()
			}
		}
	}
}

// runPod returns once the pod has been deleted, which ends ctx.
func (n *nodes) runPod(ctx context.Context, p *pod) error {
	name := p.Metadata.Name
	volumes, err := n.mountVolumes(p)
	err = errors.Join(err, shell(`ip netns add $1; ip link add $1 up master pods type veth peer name eth0 netns $1
		ip -n $1 address add $1/24 dev eth0; ip -n $1 link set eth0 up; ip -n $1 link set lo up`, p.addr.String()))
	if err != nil {
		return err
	}
	time.AfterFunc(dnsLag, func() { n.names.Store(name+"."+p.Spec.Subdomain+".default.svc.cluster.local.", p.addr) })
	for _, c := range p.Spec.InitContainers {
		if err := n.command(p, c, volumes).Run(); err != nil {
			return err
		}
	}
	n.pods.Store(name, p)
	go n.probe(ctx, p)
	for ctx.Err() == nil {
		cmd := n.command(p, p.Spec.Containers[0], volumes)
		if err := cmd.Start(); err != nil {
			return err
		}
		ended := make(chan error, 1)
		go func() { ended <- cmd.Wait() }()
		for p.first.Store(0); p.first.Load() == 0 && len(ended) == 0; {
			for _, pid := range children(cmd.Process.Pid) {
				p.first.Store(int64(pid))
			}
		}
		select {
		case <-ended: //nolint:errcheck // the test counts these
			n.restarts.Add(1)
			_ = wait.Sleep(ctx, time.Second)
		case <-ctx.Done():
			p.signal(syscall.SIGTERM)
			grace := time.AfterFunc(time.Duration(p.Spec.TerminationGracePeriodSeconds)*time.Second, func() { p.signal(syscall.SIGKILL) })
			stop := context.AfterFunc(n.Context(), func() { p.signal(syscall.SIGKILL) })
			err = <-ended
			grace.Stop()
			stop()
		}
	}
	n.pods.Delete(name)
	return errors.Join(err, shell(`ip link delete $1; ip netns delete $1`, p.addr.String()), n.call("DELETE", namespace+"/pods/"+name+"?gracePeriodSeconds=0", "", nil))
}

func (p *pod) signal(sig syscall.Signal) {
	if pid := int(p.first.Load()); pid != 0 {
		_ = syscall.Kill(pid, sig) // it may have ended
	}
}

// mountVolumes returns their directories. It gives them to the pod's group each time, as the least careful drivers do.
func (n *nodes) mountVolumes(p *pod) (dirs map[string]string, err error) {
	dirs = map[string]string{}
	for _, v := range p.Spec.Volumes {
		dir := filepath.Join(n.dir, p.Metadata.UID, v.Name)
		var configMap struct{ Data map[string]string }
		secret := struct{ Data map[string][]byte }{map[string][]byte{}}
		switch {
		case v.PersistentVolumeClaim.ClaimName != "":
			dir = filepath.Join(n.dir, v.PersistentVolumeClaim.ClaimName)
		case v.ConfigMap.Name != "":
			err = errors.Join(err, n.call("GET", namespace+"/configmaps/"+v.ConfigMap.Name, "", &configMap))
		case v.Secret.SecretName != "":
			err = errors.Join(err, n.call("GET", namespace+"/secrets/"+v.Secret.SecretName, "", &secret))
		}
		dirs[v.Name], err = dir, errors.Join(err, shell(`mkdir -p $1; chgrp -R $2 $1; chmod -R g+rwX $1; chmod g+s $1`, dir, strconv.Itoa(p.Spec.SecurityContext.FSGroup)))
		for file, text := range configMap.Data {
			secret.Data[file] = []byte(text)
		}
		for file, text := range secret.Data {
			err = errors.Join(err, os.WriteFile(filepath.Join(dir, file), text, 0o440))
		}
	}
	return dirs, err
}

// command runs a container on the image, which it cannot write to. Its cgroup's limit is only a file.
func (n *nodes) command(p *pod, c container, volumes map[string]string) *exec.Cmd {
	memory, _ := humanize.ParseBytes(c.Resources.Limits.Memory) // the API server has checked it
	script, mounts := "hostname "+p.Metadata.Name+"\n", ""
	for _, m := range c.VolumeMounts {
		script += "mkdir -p " + n.root + m.MountPath + "\n"
		mounts += "mount --bind " + volumes[m.Name] + " ." + m.MountPath + "\n"
	}
	script += fmt.Sprintf(`mount --bind -o ro %s %[1]s; cd %[1]s
mount -t proc proc proc; mount --bind /dev dev; mount -t tmpfs sys sys
kind=cgroup2; ! grep -q :memory: /proc/self/cgroup || kind="cgroup -o memory"
mount --mkdir -o ro -t $kind cgroup sys/fs/cgroup; mount -t tmpfs limits sys/fs/cgroup
echo %d | tee sys/fs/cgroup/memory.limit_in_bytes >sys/fs/cgroup/memory.max
%sexec chroot . setpriv --reuid %d --regid %d --clear-groups --no-new-privs --bounding-set -all "$@"`,
		n.root, memory, mounts, p.Spec.SecurityContext.RunAsUser, p.Spec.SecurityContext.RunAsGroup)
	if c.Command == nil {
		c.Command = n.image.Process.Args
	}
	cmd := exec.Command("nsenter", slices.Concat([]string{"--net=/run/netns/" + p.addr.String(),
		"unshare", "--mount", "--pid", "--ipc", "--uts", "--cgroup", "--fork", "setsid", "sh", "-ec", script, "sh"}, c.Command, c.Args)...)
	cmd.Env = n.image.Process.Env
	n.logTo(cmd, p.Metadata.Name)
	return cmd
}

func (p *pod) exec(ctx context.Context, command ...string) ([]byte, error) {
	who := p.Spec.SecurityContext
	return exec.CommandContext(ctx, "nsenter", append([]string{"--all", "--root", "--wd", fmt.Sprint("--target=", p.first.Load()),
		fmt.Sprint("--setuid=", who.RunAsUser), fmt.Sprint("--setgid=", who.RunAsGroup)}, command...)...).CombinedOutput()
}

func (n *nodes) probe(ctx context.Context, p *pod) {
	probe := p.Spec.Containers[0].ReadinessProbe
	passes := func() bool {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(probe.TimeoutSeconds)*time.Second)
		defer cancel()
		if probe.Exec.Command != nil {
			_, err := p.exec(ctx, probe.Exec.Command...)
			return err == nil
		}
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s:%d%s", p.addr, probe.HTTPGet.Port, probe.HTTPGet.Path), nil)
		response, err := http.DefaultClient.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	for failures := probe.FailureThreshold; wait.Sleep(ctx, time.Duration(probe.PeriodSeconds)*time.Second) == nil; {
		if failures++; passes() {
			failures = 0
		}
		if ready := failures < probe.FailureThreshold; p.ready.Swap(ready) != ready {
			_ = n.call("PATCH", namespace+"/pods/"+p.Metadata.Name+"/status", fmt.Sprintf(`{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": %q, "lastTransitionTime": %q}]}}`,
				map[bool]string{true: "True", false: "False"}[ready], time.Now().Format(time.RFC3339)), nil) // it may have been deleted
		}
	}
	time.Sleep(time.Second) // a Service goes on using a deleted pod for a moment
	p.ready.Store(false)
}

// ready lists those pods of a component.
func (n *nodes) ready(component string) (pods []*pod) {
	for _, value := range n.pods.Range {
		if p := value.(*pod); p.ready.Load() && p.Metadata.Labels["app.kubernetes.io/component"] == component {
			pods = append(pods, p)
		}
	}
	return pods
}
