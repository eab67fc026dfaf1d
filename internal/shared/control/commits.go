package control

import (
	"encoding/base32"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/zeebo/xxh3"
)

// PathCommits takes a CommitsRequest, from a holder of the secret.
const PathCommits = "commits"

// TokenDigits spells a marker's token. Its first SecretDigits name the commit, and an Author follows.
var TokenDigits = base32.StdEncoding.WithPadding(base32.NoPadding)

// SecretDigits is the length of 128 bits in TokenDigits.
const SecretDigits = 26

// Author is the client that a commit was made for.
type Author struct {
	Proxy   uint32 // see ProxyNumber
	PID     uint32 // as the client knows it
	Address netip.AddrPort
}

// ProxyNumber stands for a proxy's name in the log, where every byte counts.
func ProxyNumber(name string) uint32 { return uint32(xxh3.HashString(name)) }

// Append spells a. With an IPv4 address that takes 23 bytes.
func (a Author) Append(dst []byte) []byte {
	p := binary.BigEndian.AppendUint32(make([]byte, 0, 32), a.Proxy)
	p = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(p, a.PID), a.Address.Port())
	p, _ = a.Address.Addr().WithZone("").AppendBinary(p) // it never fails
	return TokenDigits.AppendEncode(dst, p)
}

// AuthorOf reads the end of a token. Those of commit 72a1acf have no author.
func AuthorOf(token string) (a Author, ok bool) {
	p, err := TokenDigits.DecodeString(token[min(len(token), SecretDigits):])
	if err != nil || len(p) < 10 {
		return a, false
	}
	host, _ := netip.AddrFromSlice(p[10:]) // a client may have no address
	return Author{binary.BigEndian.Uint32(p), binary.BigEndian.Uint32(p[4:]), netip.AddrPortFrom(host, binary.BigEndian.Uint16(p[8:]))}, true
}

// CommitsRequest asks for the last commit of each client of a proxy.
type CommitsRequest struct {
	Proxy  string
	Before time.Time     // later commits are passed over; zero is now
	Span   time.Duration // how far to look back from the proxy's last commit
	Key    *AuthorKey    `json:",omitempty"` // without it, every marker is believed
	Epoch  uint64        `json:"-"`          // the agent's own
}

// Commits answers a CommitsRequest.
type Commits struct {
	Last []Commit `json:"commits"` // the latest first
	// Since is where the span begins, once the proxy's last commit is found. A client that has no line may have committed before then.
	Since time.Time `json:"since,omitzero"`
	// LogStart is set if the server's log does not go back as far as was asked. It is the time of its oldest commit.
	LogStart time.Time `json:"log_start,omitzero"`
	// Unnamed counts the commits of that time that name no client: those of direct connections, of the server itself,
	// and of statements that commit by themselves, whichever proxy they came through. Autovacuum's are left out.
	Unnamed int `json:"unnamed,omitempty"`
	// UnnamedXIDs has the first MostUnnamed of them, in the form of a row's xmin.
	UnnamedXIDs []uint32 `json:"unnamed_xids,omitempty"`
	// DisputedXIDs has as many transactions, at most, that share a token, have one of an earlier epoch or name two clients. They have no line.
	DisputedXIDs []uint32 `json:"disputed_xids,omitempty"`
	// UndatedXIDs has as many whose tokens have no Date, so that a copy would look the same. They keep their lines.
	UndatedXIDs []uint32 `json:"undated_xids,omitempty"`
}

// MostUnnamed bounds Commits.UnnamedXIDs.
const MostUnnamed = 1000

// Commit is the last transaction in which a client wrote.
type Commit struct {
	Address netip.AddrPort `json:"client"`
	PID     uint32         `json:"pid"`
	// XID has 64 bits in an agent's answer. `holdfast commits` moves that to FullXID, and leaves the 32 of a row's xmin.
	XID     uint64 `json:"xid"`
	FullXID uint64 `json:"full_xid,omitempty"`
	// Time is zero if the server has been asked to commit, and has yet to decide.
	Time time.Time `json:"time,omitzero"`
	// Called says that the client began a CALL or DO at that time, which may have committed any of Commits.Unnamed. XID is then zero.
	Called bool `json:"called,omitempty"`
}
