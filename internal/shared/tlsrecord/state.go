package tlsrecord

import (
	"encoding/binary"
	"errors"
)

// keysSize is the length of stored Keys: the secret, the number, the suite and three more bytes.
const keysSize = 48 + 8 + 2 + 3

// ErrState says that some bytes are not a stored State.
var ErrState = errors.New("TLS: the stored state is damaged")

// State is a Layer as a value. In may be older than Out, to read the same input again.
//
// Out must never go back behind a record that may have been sent, or one nonce
// would protect two texts. So store it, with the records, before sending them.
type State struct{ In, Out Keys }

// Append stores s behind dst. The next release reads these bytes in an upgrade.
func (s State) Append(dst []byte) []byte { return s.Out.append(s.In.append(dst)) }

func (k *Keys) append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, k.Secret[:]...), k.Number)
	return append(binary.BigEndian.AppendUint16(dst, k.Suite), k.Partial, flag(k.UpdateOwed), flag(k.Ended))
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// CutState reads the State that p begins with. It has no checksum: that is for whoever keeps p.
func CutState(p []byte) (s State, rest []byte, err error) {
	if len(p) < 2*keysSize {
		return s, nil, ErrState
	}
	for _, k := range []*Keys{&s.In, &s.Out} {
		p = p[copy(k.Secret[:], p):]
		k.Number, k.Suite = binary.BigEndian.Uint64(p), binary.BigEndian.Uint16(p[8:])
		k.Partial, k.UpdateOwed, k.Ended, p = p[10], p[11] != 0, p[12] != 0, p[13:]
	}
	return s, p, nil
}
