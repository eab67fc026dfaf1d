// Package tlsrecord is the record layer of a TLS server, for a connection that
// must outlive its process. crypto/tls does the handshake, but cannot give up its state afterwards.
//
// The suites of TLS 1.3 are taken, and those of TLS 1.2 with AES-GCM or
// ChaCha20-Poly1305. A connection with any other stays in crypto/tls.
package tlsrecord

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	// HeaderSize is the length of a record's header.
	HeaderSize = 5
	// MaxText is the most plain text that one record holds.
	MaxText = 16 << 10
	// MaxRecord is the length of the longest record, with its header.
	MaxRecord = HeaderSize + MaxText + 256

	// recordsPerKey is below the 2^24.5 that RFC 8446, section 5.5, allows AES-GCM.
	recordsPerKey = 1 << 24
	// maxEmpty bounds the records in a row that bring no data, and yet cost work.
	maxEmpty = 32
)

// Content types.
const (
	alertRecord     = 21
	handshakeRecord = 22
	applicationData = 23
)

// keyUpdate is how that message begins. One more byte says whether the peer is to update too.
const keyUpdate = "\x18\x00\x00\x01"

// An Alert is a fault in the peer's records, by the number that TLS gives it.
type Alert uint8

const (
	closeNotify       Alert = 0
	unexpectedMessage Alert = 10
	badRecordMAC      Alert = 20
	recordOverflow    Alert = 22
	illegalParameter  Alert = 47
	decodeError       Alert = 50
	protocolVersion   Alert = 70
	userCanceled      Alert = 90

	levelWarning, levelFatal = 1, 2
)

func (a Alert) Error() string {
	return fmt.Sprintf("TLS: the peer sent an invalid record (alert %d)", uint8(a))
}

// A Layer turns records into text and back. It does no I/O.
type Layer struct {
	in, out Cipher
	empty   uint8
	fault   Alert // for End to report
}

// New returns a Layer that goes on from s.
func New(s State) (*Layer, error) {
	l := new(Layer)
	if err := errors.Join(l.in.Init(s.In), l.out.Init(s.Out)); err != nil {
		return nil, err
	}
	return l, nil
}

// State describes l after all that it has opened and sealed.
func (l *Layer) State() State { return State{l.in.keys, l.out.keys} }

// Size returns the length of the record that p begins with, or zero if p is shorter than a header.
func Size(p []byte) int {
	if len(p) < HeaderSize {
		return 0
	}
	return HeaderSize + int(binary.BigEndian.Uint16(p[3:]))
}

// Open appends the text of all the whole records in src to dst, and returns how
// much of src they took. It leaves src unchanged. An error ends the input, after
// the text that is returned with it; io.EOF is the peer's orderly close.
func (l *Layer) Open(dst, src []byte) (_ []byte, used int, err error) {
	if l.in.keys.Ended {
		return dst, 0, io.EOF
	}
	for err == nil {
		record := src[used:]
		switch size := Size(record); {
		case size == 0:
			return dst, used, nil
		case record[1] != 3 || record[2] != 3:
			err = protocolVersion
		case size > MaxRecord:
			err = recordOverflow
		case size > len(record):
			return dst, used, nil
		default:
			dst, err = l.openRecord(dst, record[:size])
			used += size
		}
	}
	l.in.keys.Ended = true
	l.fault, _ = errors.AsType[Alert](err)
	return dst, used, err
}

func (l *Layer) openRecord(dst, record []byte) ([]byte, error) {
	all, kind, err := l.in.Open(dst, record)
	text := all[len(dst):]
	switch {
	case err != nil:
	case l.in.keys.Partial > 0 && kind != handshakeRecord:
		err = unexpectedMessage
	case kind == applicationData && len(text) > 0:
		l.empty = 0
		return all, nil
	case l.empty == maxEmpty:
		err = unexpectedMessage
	case kind == applicationData:
	case kind == alertRecord:
		err = l.takeAlert(text)
	case kind == handshakeRecord && l.in.suite.tls13 && len(text) > 0:
		err = l.takeKeyUpdate(text)
	default: // which includes a renegotiation
		err = unexpectedMessage
	}
	l.empty++
	return all[:len(dst)], err
}

func (l *Layer) takeAlert(text []byte) error {
	switch tls13 := l.in.suite.tls13; {
	case len(text) != 2:
		return decodeError
	case Alert(text[1]) == closeNotify:
		return io.EOF
	case tls13 && Alert(text[1]) == userCanceled, !tls13 && text[0] == levelWarning:
		return nil
	}
	l.out.keys.Ended = true
	return fmt.Errorf("TLS: the peer sent alert %d", text[1])
}

// takeKeyUpdate reads the one message that a client may send after the handshake.
// It may come in pieces, but must end with its record.
func (l *Layer) takeKeyUpdate(text []byte) error {
	for i, b := range text {
		switch at := int(l.in.keys.Partial); {
		case at < len(keyUpdate) && b == keyUpdate[at]:
			l.in.keys.Partial++
		case at < len(keyUpdate), i < len(text)-1:
			return unexpectedMessage
		case b > 1:
			return illegalParameter
		default:
			l.in.update()
			l.out.keys.UpdateOwed = l.out.keys.UpdateOwed || b == 1
		}
	}
	return nil
}

// Seal appends text to dst as records. The two must not overlap. A KeyUpdate goes first
// if the peer has asked for one or the key is worn. Once the output has ended, text is dropped.
func (l *Layer) Seal(dst, text []byte) []byte {
	for c := &l.out; len(text) > 0 && !c.keys.Ended; {
		if c.suite.tls13 && (c.keys.UpdateOwed || c.keys.Number >= recordsPerKey) {
			dst = c.seal(dst, handshakeRecord, []byte(keyUpdate+"\x00"))
			c.update()
		}
		n := min(len(text), MaxText)
		dst, text = c.seal(dst, applicationData, text[:n]), text[n:]
	}
	return dst
}

// SealedSize is the most that Seal appends for n bytes of text.
func SealedSize(n int) int {
	const overhead = HeaderSize + 8 + tagSize
	return n + (n/MaxText+2)*overhead
}

// End ends the output, once. It appends the Alert that Open has returned, or else close_notify.
func (l *Layer) End(dst []byte) []byte {
	if l.out.keys.Ended {
		return dst
	}
	l.out.keys.Ended = true
	if l.fault != closeNotify {
		return l.out.seal(dst, alertRecord, []byte{levelFatal, byte(l.fault)})
	}
	return l.out.seal(dst, alertRecord, []byte{levelWarning, byte(closeNotify)})
}
