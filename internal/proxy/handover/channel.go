package handover

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxFiles is the most files that one message carries.
const maxFiles = 16

// Channel carries values, each with some open files, between a process and its
// successor. One goroutine may send while another receives.
//
// Values are in gob, which leaves strings as the bytes that they are, and
// ignores a field that only one side knows.
type Channel struct {
	conn    *net.UnixConn
	out, in bytes.Buffer
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// NewChannel takes over one end of a SocketPair.
func NewChannel(end *os.File) (*Channel, error) {
	defer end.Close()
	conn, err := net.FileConn(end)
	if err != nil {
		return nil, err
	}
	c := &Channel{conn: conn.(*net.UnixConn)}
	c.encoder, c.decoder = gob.NewEncoder(&c.out), gob.NewDecoder(&c.in)
	return c, nil
}

// SocketPair returns the two ends of a new local stream.
func SocketPair() (a, b *os.File, err error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	unix.CloseOnExec(fds[0])
	unix.CloseOnExec(fds[1])
	return os.NewFile(uintptr(fds[0]), "socket"), os.NewFile(uintptr(fds[1]), "socket"), nil
}

// Send sends a value and copies of the files, which the caller keeps open until it returns.
func (c *Channel) Send(value any, files ...syscall.Conn) error {
	defer c.out.Reset()
	if err := c.encoder.Encode(value); err != nil {
		return err
	}
	// Fd would make a socket blocking, for every process that shares it.
	fds := make([]int, len(files))
	for i, file := range files {
		raw, err := file.SyscallConn()
		if err == nil {
			err = raw.Control(func(fd uintptr) { fds[i] = int(fd) })
		}
		if err != nil {
			return err
		}
	}
	var rights []byte
	if len(fds) > 0 {
		rights = unix.UnixRights(fds...)
	}
	if _, _, err := c.conn.WriteMsgUnix(binary.BigEndian.AppendUint32(nil, uint32(c.out.Len())), rights, nil); err != nil {
		return err
	}
	_, err := c.out.WriteTo(c.conn)
	return err
}

// Receive fills in value and returns the files that came with it. Files are
// missing if this process has too many open. It returns io.EOF once the other
// side has closed the channel.
func (c *Channel) Receive(value any) (files []*os.File, err error) {
	defer func() {
		if err != nil {
			closeAll(files...)
			files = nil
		}
	}()
	var length [4]byte
	rights := make([]byte, unix.CmsgSpace(4*maxFiles))
	n, rightsSize, _, _, err := c.conn.ReadMsgUnix(length[:], rights)
	if errors.Is(err, io.EOF) {
		return nil, io.EOF
	} else if err != nil {
		return nil, err
	}
	if files, err = parseRights(rights[:rightsSize]); err != nil {
		return files, err
	}
	if _, err = io.ReadFull(c.conn, length[n:]); err != nil {
		return files, err
	}
	if _, err = io.CopyN(&c.in, c.conn, int64(binary.BigEndian.Uint32(length[:]))); err != nil {
		return files, err
	}
	return files, c.decoder.Decode(value)
}

func parseRights(data []byte) (files []*os.File, err error) {
	messages, err := unix.ParseSocketControlMessage(data)
	for i := range messages {
		fds, rightsErr := unix.ParseUnixRights(&messages[i])
		for _, fd := range fds {
			files = append(files, os.NewFile(uintptr(fd), "inherited"))
		}
		err = errors.Join(err, rightsErr)
	}
	return files, err
}

// Close ends the channel. What has been sent still arrives.
func (c *Channel) Close() { c.conn.Close() }

func closeAll(files ...*os.File) {
	for _, file := range files {
		file.Close()
	}
}
