package rig

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// sandboxName is the name under which this program is started again to run a trial.
const sandboxName = "rollcall-lab-sandbox"

// The sandbox has an empty /run in memory. It hides the machine's own
// control sockets from the resolvers, and vanishes with the trial.
const (
	workFolder = "/run/lab"
	shimCopy   = "/run/clock.so"
)

// A Go program cannot enter a user namespace once it runs, so it starts itself
// again. Taking over here makes that work in every binary, tests included.
func init() {
	if os.Args[0] != sandboxName {
		return
	}
	if err := serveOrder(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// sandboxCommand starts this program in new user, network and mount namespaces.
func sandboxCommand(ctx context.Context) *exec.Cmd {
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Args = []string{sandboxName}
	command.Env = []string{"GOMAXPROCS=1"}
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNET | unix.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   unix.SIGKILL,
	}
	return command
}

// serveOrder reads an order from standard input and writes the histories to standard output.
func serveOrder() error {
	var o order
	if err := gob.NewDecoder(os.Stdin).Decode(&o); err != nil {
		return err
	}
	if err := EnterNetwork(0); err != nil {
		return err
	}
	if err := errors.Join(pin(o.Processor), mountFolders(&o)); err != nil {
		return fmt.Errorf("preparing the sandbox: %w", err)
	}
	histories, err := runTrial(&o)
	if err != nil {
		return err
	}
	return gob.NewEncoder(os.Stdout).Encode(histories)
}

// processors lists those that this program may use.
func processors() (allowed []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for cpu := 0; len(allowed) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			allowed = append(allowed, cpu)
		}
	}
	return allowed, err
}

// pin keeps this thread and its children on one processor. They only
// ever take turns, and waking another processor costs more than a turn.
func pin(processor int) error {
	var set unix.CPUSet
	set.Set(processor)
	return unix.SchedSetaffinity(0, &set)
}

// EnterNetwork brings up loopback, with the addresses of so many resolvers, but only in a new network namespace.
func EnterNetwork(addresses int) error {
	interfaces, err := net.Interfaces()
	if err := errors.Join(err, requireIsolation(interfaces)); err != nil {
		return err
	}
	err = prepareLoopback()
	for index := range addresses {
		err = errors.Join(err, addAddress(index))
	}
	return err
}

// requireIsolation passes only a new network namespace, where even loopback is still down.
// Resolvers contact the public root unless they are told otherwise, so nothing starts before this.
// Some kernels put tunnel devices in each namespace, but without a link up they lead nowhere.
func requireIsolation(interfaces []net.Interface) error {
	for _, i := range interfaces {
		if i.Flags&net.FlagUp != 0 {
			return fmt.Errorf("refusing to run a resolver where interface %s is already up", i.Name)
		}
	}
	return nil
}

func prepareLoopback() error {
	bringUp := func(request *unix.Ifreq) error {
		request.SetUint16(unix.IFF_UP)
		return nil
	}
	return errors.Join(
		configure("lo", unix.SIOCSIFFLAGS, bringUp),
		os.WriteFile("/proc/sys/net/ipv4/ip_unprivileged_port_start", []byte("0"), 0),
		// Fast Open would get round the shim's connect, which is how TCP is refused.
		os.WriteFile("/proc/sys/net/ipv4/tcp_fastopen", []byte("0"), 0),
	)
}

// addAddress gives loopback one more address, since BIND and dnsmasq listen only on those that it lists.
func addAddress(index int) error {
	return configure(fmt.Sprintf("lo:%d", index), unix.SIOCSIFADDR, func(request *unix.Ifreq) error {
		return request.SetInet4Addr(resolverAddress(index).AsSlice())
	})
}

// configure changes one thing about a network interface. See netdevice(7).
func configure(name string, operation uint, fill func(*unix.Ifreq) error) error {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return errors.Join(fill(request), unix.IoctlIfreq(fd, operation, request), unix.Close(fd))
}

func mountFolders(o *order) error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	if o.Unpacked != "" {
		// The programs look for their libraries and scripts at compiled-in paths.
		if err := unix.Mount("overlay", "/usr", "overlay", unix.MS_RDONLY,
			"lowerdir="+o.Unpacked+"/usr:/usr"); err != nil {
			return fmt.Errorf("laying %s/usr over /usr: %w", o.Unpacked, err)
		}
	}
	if err := unix.Mount("tmpfs", "/run", "tmpfs", 0, ""); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(shimCopy, o.Shim, 0o400), os.MkdirAll("/run/systemd/resolve", 0o700))
}
