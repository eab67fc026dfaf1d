package loggate

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// The variables of a server's process that the gate reads. PostgreSQL exports them for its modules.
const (
	myProc      = "MyProc"                // *PGPROC
	isSender    = "am_walsender"          // bool
	commandText = "debug_query_string"    // *char
	holdoffs    = "InterruptHoldoffCount" // uint32
	lastRecord  = "XactLastRecEnd"        // XLogRecPtr
	mySlot      = "MyReplicationSlot"     // *ReplicationSlot
	isExiting   = "proc_exit_inprogress"  // bool
	isDying     = "ProcDiePending"        // sig_atomic_t
	myDatabase  = "MyDatabaseId"          // Oid

	clientName   = "application_name"    // *char
	standbyNames = "SyncRepStandbyNames" // *char

	myWorker    = "MyLogicalRepWorker"     // *LogicalRepWorker
	publisher   = "LogRepWorkerWalRcvConn" // *WalReceiverConn
	commitLevel = "synchronous_commit"     // int
	myFeed      = "MySubscription"         // *Subscription

	owesReport = "LogMemoryContextPending" // sig_atomic_t
)

// longestCommand is how much of a client's command is read.
const longestCommand = 8192

// symbols has their addresses, which are the same in all children of a postmaster.
type symbols map[string]uint64

// findSymbols reads the program that the process runs, which a minor upgrade may have replaced on disk.
func findSymbols(pid int) (symbols, error) {
	dir := "/proc/" + strconv.Itoa(pid)
	program, err := elf.Open(dir + "/exe")
	if err != nil {
		return nil, err
	}
	defer program.Close()
	exported, err := program.DynamicSymbols()
	if err != nil {
		return nil, err
	}
	vector, err := os.ReadFile(dir + "/auxv")
	if err != nil {
		return nil, err
	}
	const atEntry = 9 // where the program's entry point has been loaded
	var shift uint64
	for ; len(vector) >= 16; vector = vector[16:] {
		if binary.NativeEndian.Uint64(vector) == atEntry {
			shift = binary.NativeEndian.Uint64(vector[8:]) - program.Entry
		}
	}
	found := symbols{}
	for _, variable := range []string{myProc, isSender, commandText, holdoffs, isExiting, lastRecord, mySlot, clientName, standbyNames, isDying, myDatabase, myWorker, publisher, commitLevel, myFeed, owesReport} {
		i := slices.IndexFunc(exported, func(s elf.Symbol) bool { return s.Name == variable })
		if i < 0 {
			return nil, fmt.Errorf("the server does not export %s", variable)
		}
		found[variable] = exported[i].Value + shift
	}
	if _, err := (process{pid, found}).number(myProc, 8); err != nil {
		return nil, err
	}
	return found, nil
}

// process is one of the server's. The gate never writes to its memory.
type process struct {
	pid     int
	symbols symbols
}

// read returns less if the memory ends before.
func (p process) read(address uint64, size int) ([]byte, error) {
	data := make([]byte, size)
	local := unix.Iovec{Base: &data[0]}
	local.SetLen(size)
	n, err := unix.ProcessVMReadv(p.pid, []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: size}}, 0)
	if err != nil {
		return nil, fmt.Errorf("read the memory of process %d: %w", p.pid, err)
	}
	return data[:n], nil
}

// number returns a variable of that many bytes.
func (p process) number(variable string, size int) (uint64, error) {
	var value [8]byte
	data, err := p.read(p.symbols[variable], size)
	copy(value[:], data)
	return binary.LittleEndian.Uint64(value[:]), err
}

// text returns the start of the string that a variable points to.
func (p process) text(variable string, size int) ([]byte, error) {
	data, _, err := p.pointee(variable, size)
	data, _, _ = bytes.Cut(data, []byte{0})
	return data, err
}

// pointee returns what a variable points to, and where that is. Both are zero for a null pointer.
func (p process) pointee(variable string, size int) (data []byte, address uint64, err error) {
	if address, err = p.number(variable, 8); address != 0 {
		data, err = p.read(address, size)
	}
	return data, address, err
}
