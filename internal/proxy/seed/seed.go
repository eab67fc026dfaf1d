// Package seed tells from three values of PostgreSQL's random() whether something has called setseed, and with what.
//
// No SQL shows the generator's state, and to draw from it changes what a seeded session gets next. But the generator is
// xoroshiro128**, whose steps are linear and can be taken back, and setseed fills it by splitmix64, which can be inverted.
// So the values give the state, and the state gives the seed and the number of draws by which it can be had again.
package seed

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"sync"
)

// Generator is a state of that generator.
type Generator struct{ a, b uint64 }

// Sample is three successive values of random().
type Sample [3]float64

// Origin is how a state comes about: by setseed, and then so many calls of random().
type Origin struct {
	Seed  float64
	Draws int64
}

const (
	shownBits  = 52 // of an output's 64
	hiddenBits = 64 - shownBits
	seedScale  = 1<<shownBits - 1

	// near is how many draws are followed one by one, in a few milliseconds.
	near = 1 << 20
	// stride squared is how many are followed at all. A server takes minutes for those.
	stride = 1 << 16

	gamma, mix1, mix2 = 0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9, 0x94d049bb133111eb
)

// Source gives the seeds for one backend. A seed has only 53 bits, so that some among 100 million random ones would be
// alike, and give alike all that is drawn after them. These count up from a random start. The zero Source has yet to choose it.
type Source struct{ last uint64 }

// Next returns a seed between -1 and 1.
func (s *Source) Next() float64 {
	if s.last == 0 {
		s.last = rand.Uint64()
	}
	s.last += 4 // which no rounding hides
	return math.Ldexp(float64(s.last%(2<<shownBits)), -shownBits) - 1
}

// Sown returns the state that setseed leaves.
func Sown(seed float64) Generator { return sown(whole(seed)) }

func whole(seed float64) uint64 { return uint64(int64(seed * seedScale)) }

func sown(n uint64) Generator { return Generator{mix(n + gamma), mix(n + gamma + gamma)} }

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * mix1
	x = (x ^ x>>27) * mix2
	return x ^ x>>31
}

var unmix1, unmix2, fifth, ninth = inverse(mix1), inverse(mix2), inverse(5), inverse(9)

func unmix(x uint64) uint64 {
	x = (x ^ x>>31 ^ x>>62) * unmix2
	x = (x ^ x>>27 ^ x>>54) * unmix1
	return x ^ x>>30 ^ x>>60
}

// inverse is that of an odd factor. Each of Newton's steps doubles the bits that are right.
func inverse(odd uint64) uint64 {
	x := odd
	for range 5 {
		x *= 2 - odd*x
	}
	return x
}

func shown(a uint64) uint64 { return bits.RotateLeft64(a*5, 7) * 9 >> hiddenBits }

func (g Generator) next() Generator {
	x := g.a ^ g.b
	return Generator{bits.RotateLeft64(g.a, 24) ^ x ^ x<<16, bits.RotateLeft64(x, 37)}
}

func (g Generator) previous() Generator {
	x := bits.RotateLeft64(g.b, -37)
	a := bits.RotateLeft64(g.a^x^x<<16, -24)
	return Generator{a, a ^ x}
}

// between returns the state whose first word is a, and whose successor's is then.
func between(a, then uint64) Generator {
	x := then ^ bits.RotateLeft64(a, 24)
	return Generator{a, a ^ x ^ x<<16 ^ x<<32 ^ x<<48}
}

// Draw is random().
func (g *Generator) Draw() float64 {
	value := math.Ldexp(float64(shown(g.a)), -shownBits)
	*g = g.next()
	return value
}

// Sample draws one.
func (g *Generator) Sample() Sample { return Sample{g.Draw(), g.Draw(), g.Draw()} }

func (s Sample) shown(i int) uint64 { return uint64(math.Ldexp(s[i], shownBits)) }

// Finding is what a sample proves.
type Finding uint8

// The findings.
const (
	Unchanged Finding = iota // nothing has called setseed
	Reseeded                 // something has, and the Origin gives the state that it had before the sample
	Spoilt                   // something may have, and that state cannot be had again
	Foreign                  // the server has another generator
)

// Follow takes a sample from a generator that was once in this state. If that is Unchanged, it moves on to behind the sample.
// It takes 3 ns for each draw in between. Over a million of those, or any other finding, take 30 to 70 ms.
func (g *Generator) Follow(s Sample) (Finding, Origin) {
	at, found := g.search(s)
	if !found {
		if at, found = s.state(); !found {
			return Foreign, Origin{}
		}
		if origin, seeded := at.origin(); seeded {
			return Reseeded, origin
		}
		if !g.leadsTo(at) {
			return Spoilt, Origin{}
		}
	}
	at.Sample()
	*g = at
	return Unchanged, Origin{}
}

func (g Generator) search(s Sample) (Generator, bool) {
	first := s.shown(0)
	for range near + 1 {
		if trial := g; shown(g.a) == first && trial.Sample() == s {
			return g, true
		}
		g = g.next()
	}
	return g, false
}

// state tries the hidden bits of the first two outputs against the third. By linearity, each pair's third word is the sum of a part for either.
func (s Sample) state() (Generator, bool) {
	word := func(i int, hidden uint64) uint64 {
		return bits.RotateLeft64((s.shown(i)<<hiddenBits|hidden)*ninth, -7) * fifth
	}
	var parts [1 << hiddenBits]uint64
	for j := range parts {
		parts[j] = between(0, word(1, uint64(j))).next().next().a
	}
	last := s.shown(2)
	for i := range uint64(len(parts)) {
		part := between(word(0, i), 0).next().next().a
		for j, other := range &parts {
			if shown(part^other) == last {
				return between(word(0, i), word(1, uint64(j))), true
			}
		}
	}
	return Generator{}, false
}

// origin goes back to a state that setseed can leave. One in 2^64 of the others looks so.
func (g Generator) origin() (Origin, bool) {
	for draws := range int64(near) {
		if n := unmix(g.a) - gamma; sown(n) == g {
			seed := float64(int64(n)) / seedScale
			if whole(seed) != n { // the product is cut towards zero
				seed = math.Nextafter(seed, 2*seed)
			}
			return Origin{seed, draws}, whole(seed) == n
		}
		g = g.previous()
	}
	return Origin{}, false
}

// leadsTo leaps from g by strides, one of which must end within a stride behind the other state.
func (g Generator) leadsTo(other Generator) bool {
	behind := make(map[Generator]bool, stride)
	for range stride {
		behind[other], other = true, other.next()
	}
	leap := leaps()
	for range stride {
		if behind[g] {
			return true
		}
		var sum Generator
		for half, word := range [...]uint64{g.a, g.b} {
			for ; word != 0; word &= word - 1 {
				to := leap[half][bits.TrailingZeros64(word)]
				sum.a, sum.b = sum.a^to.a, sum.b^to.b
			}
		}
		g = sum
	}
	return false
}

// leaps gives where a stride takes each bit of a state.
var leaps = sync.OnceValue(func() *[2][64]Generator {
	var to [2][64]Generator
	for bit := range 64 {
		a, b := Generator{a: 1 << bit}, Generator{b: 1 << bit}
		for range stride {
			a, b = a.next(), b.next()
		}
		to[0][bit], to[1][bit] = a, b
	}
	return &to
})
