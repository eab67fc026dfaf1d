package tlsrecord

import (
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	_ "crypto/sha256" // for crypto.SHA256
	_ "crypto/sha512" // for crypto.SHA384
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	nonceSize = 12
	tagSize   = 16
)

// suite is what the record layer needs to know of a cipher suite.
type suite struct {
	tls13   bool
	hash    crypto.Hash
	keySize int
	// explicit is how much of the nonce each record carries. The rest is derived with the key.
	explicit int
	aead     func(key []byte) (cipher.AEAD, error)
}

var suites = map[uint16]*suite{
	tls.TLS_AES_128_GCM_SHA256:       {true, crypto.SHA256, 16, 0, newGCM},
	tls.TLS_AES_256_GCM_SHA384:       {true, crypto.SHA384, 32, 0, newGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {true, crypto.SHA256, 32, 0, chacha20poly1305.New},

	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256:       {false, crypto.SHA256, 16, 8, newGCM},
	tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256:         {false, crypto.SHA256, 16, 8, newGCM},
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384:       {false, crypto.SHA384, 32, 8, newGCM},
	tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384:         {false, crypto.SHA384, 32, 8, newGCM},
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256: {false, crypto.SHA256, 32, 0, chacha20poly1305.New},
	tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256:   {false, crypto.SHA256, 32, 0, chacha20poly1305.New},
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// Keys is all that one direction of a connection needs to go on from the start
// of a record. It has no pointers, so it can be copied to another process.
type Keys struct {
	// Secret is TLS 1.3's traffic secret, or TLS 1.2's key followed by its IV.
	Secret [48]byte
	// Number is that of the next record under Secret.
	Number uint64
	Suite  uint16
	// Partial is how many bytes of a KeyUpdate have come. It is for input only.
	Partial uint8
	// UpdateOwed says that the peer has asked for a KeyUpdate. It is for output only.
	UpdateOwed bool
	// Ended says that an alert has ended this direction.
	Ended bool
}

// TrafficKeys returns the Keys for the first record under a secret of TLS 1.3.
func TrafficKeys(suite uint16, secret []byte) Keys {
	k := Keys{Suite: suite}
	copy(k.Secret[:], secret)
	return k
}

// expand is HKDF-Expand-Label with no context, from RFC 8446, section 7.1.
func (s *suite) expand(secret []byte, label string, size int) []byte {
	label = "tls13 " + label
	info := append(append([]byte{0, byte(size), byte(len(label))}, label...), 0)
	p, _ := hkdf.Expand(s.hash.New, secret[:s.hash.Size()], string(info), size) // only an impossible size fails
	return p
}

// keys12 follows RFC 5246, sections 5 and 6.3. Each side's Finished has used record 0.
func keys12(id uint16, master, clientRandom, serverRandom []byte) (client, server Keys) {
	s := suites[id]
	ivSize := nonceSize - s.explicit
	seed := slices.Concat([]byte("key expansion"), serverRandom, clientRandom)
	mac := hmac.New(s.hash.New, master)
	sum := func(a, b []byte) []byte {
		mac.Reset()
		mac.Write(a)
		mac.Write(b)
		return mac.Sum(nil)
	}
	var block []byte
	for a := sum(seed, nil); len(block) < 2*(s.keySize+ivSize); a = sum(a, nil) {
		block = append(block, sum(a, seed)...)
	}
	for i, k := range []*Keys{&client, &server} {
		k.Suite, k.Number = id, 1
		copy(k.Secret[:s.keySize], block[i*s.keySize:])
		copy(k.Secret[s.keySize:][:ivSize], block[2*s.keySize+i*ivSize:])
	}
	return client, server
}

// A Cipher protects the records of one direction, in order.
type Cipher struct {
	keys  Keys
	suite *suite
	aead  cipher.AEAD
	iv    [nonceSize]byte
	// As local variables these would be allocated for each record.
	nonce  [nonceSize]byte
	header [13]byte
}

// Init sets c to go on from k.
func (c *Cipher) Init(k Keys) (err error) {
	s := suites[k.Suite]
	if s == nil {
		return fmt.Errorf("TLS: no record layer for %s", tls.CipherSuiteName(k.Suite))
	}
	key, iv := k.Secret[:s.keySize], k.Secret[s.keySize:][:nonceSize-s.explicit]
	if s.tls13 {
		key, iv = s.expand(k.Secret[:], "key", s.keySize), s.expand(k.Secret[:], "iv", nonceSize)
	}
	*c = Cipher{keys: k, suite: s}
	copy(c.iv[:], iv)
	c.aead, err = s.aead(key)
	return err
}

// update moves on to the next secret, as in RFC 8446, section 7.2.
func (c *Cipher) update() {
	next := c.suite.expand(c.keys.Secret[:], "traffic upd", c.suite.hash.Size())
	_ = c.Init(TrafficKeys(c.keys.Suite, next)) // this suite has worked before
}

// next uses up a record's number. It returns the nonce and the additional data
// of the record that has this header and holds size bytes of text.
func (c *Cipher) next(header []byte, size int) (nonce, additional []byte) {
	number := c.keys.Number
	c.keys.Number++
	c.nonce = c.iv
	binary.BigEndian.PutUint64(c.nonce[4:], binary.BigEndian.Uint64(c.iv[4:])^number)
	if c.suite.tls13 {
		return c.nonce[:], c.header[:copy(c.header[:], header[:HeaderSize])]
	}
	binary.BigEndian.PutUint64(c.header[:], number)
	copy(c.header[8:], header[:3])
	binary.BigEndian.PutUint16(c.header[11:], uint16(size))
	return c.nonce[:], c.header[:]
}

// seal appends one record.
func (c *Cipher) seal(dst []byte, kind byte, text []byte) []byte {
	outer, size := kind, len(text)
	if c.suite.tls13 {
		outer, size = applicationData, size+1
	}
	explicit, start := c.suite.explicit, len(dst)
	dst = slices.Grow(dst, HeaderSize+explicit+size+tagSize)
	dst = binary.BigEndian.AppendUint16(append(dst, outer, 3, 3), uint16(explicit+size+tagSize))
	nonce, additional := c.next(dst[start:], size)
	dst = append(dst, nonce[nonceSize-explicit:]...)
	if c.suite.tls13 {
		text = append(append(dst, text...), kind)[len(dst):]
	}
	return c.aead.Seal(dst, nonce, text, additional)
}

// Open appends the text of one whole record to dst, and returns its content type.
// If the record is not valid, it returns dst as it was and an Alert.
func (c *Cipher) Open(dst, record []byte) (_ []byte, kind byte, err error) {
	kind, body, explicit := record[0], record[HeaderSize:], c.suite.explicit
	if c.suite.tls13 && kind != applicationData {
		return dst, 0, unexpectedMessage
	}
	if len(body) < explicit+tagSize {
		return dst, 0, badRecordMAC
	}
	nonce, additional := c.next(record, len(body)-explicit-tagSize)
	copy(nonce[nonceSize-explicit:], body)
	all, err := c.aead.Open(slices.Grow(dst, len(body)), nonce, body[explicit:], additional)
	if err != nil {
		return dst, 0, badRecordMAC
	}
	limit := MaxText
	if c.suite.tls13 {
		limit++
	}
	if len(all)-len(dst) > limit {
		return dst, 0, recordOverflow
	}
	if !c.suite.tls13 {
		return all, kind, nil
	}
	for end := len(all) - 1; end >= len(dst); end-- { // zeros pad the text, behind its type
		if all[end] != 0 {
			return all[:end], all[end], nil
		}
	}
	return dst, 0, unexpectedMessage
}
