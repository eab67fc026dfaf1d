package seed

import (
	"math/rand/v2"
	"testing"
)

func after(seed float64, draws int) Generator {
	g := Sown(seed)
	for range draws {
		g = g.next()
	}
	return g
}

func TestDrawsAloneLeaveItUnchanged(t *testing.T) {
	for _, draws := range []int{0, 1, 1000, near - 1, near, near + 1, 3 * near, 100*stride + 1} {
		known, server := Sown(0.25), after(0.25, draws)
		for range 2 {
			if found, _ := known.Follow(server.Sample()); found != Unchanged || known != server {
				t.Errorf("after %d draws: finding %d, at %v for %v", draws, found, known, server)
			}
		}
	}
}

func TestASeedIsFoundWithItsDraws(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	seeds := []float64{0, 1, -1, 0.5, -0.1, 1e-15, 1e-300}
	for _, seed := range seeds {
		draws := random.IntN(near) >> random.IntN(21)
		known, server := Sown(0.25), after(seed, draws)
		want := server
		if found, origin := known.Follow(server.Sample()); found != Reseeded || after(origin.Seed, int(origin.Draws)) != want {
			t.Errorf("seed %v and %d draws: finding %d, %+v", seed, draws, found, origin)
		}
	}
	for range 100_000 {
		seed := (2*random.Float64() - 1) / float64(int(1)<<random.IntN(50))
		if origin, found := Sown(seed).origin(); !found || Sown(origin.Seed) != Sown(seed) {
			t.Fatalf("seed %v is taken for %+v", seed, origin)
		}
	}
}

func TestWhatCannotBeRestoredIsNotTakenForUnchanged(t *testing.T) {
	known, server := Sown(0.25), after(0.5, near)
	if found, _ := known.Follow(server.Sample()); found != Spoilt {
		t.Errorf("a seed and too many draws: finding %d", found)
	}
	if found, _ := known.Follow(Sample{0.1, 0.2, 0.3}); found != Foreign {
		t.Errorf("another generator: finding %d", found)
	}
}

func TestASourceRepeatsNoSeed(t *testing.T) {
	source, seen := Source{last: 2<<shownBits - 1000}, map[Generator]bool{}
	for range 100_000 {
		seed := source.Next()
		if seed < -1 || seed > 1 || seen[Sown(seed)] {
			t.Fatalf("%v is out of range, or has been given", seed)
		}
		seen[Sown(seed)] = true
	}
}

func BenchmarkFollow(b *testing.B) {
	for name, server := range map[string]Generator{
		"no draw": Sown(0.25), "a million": after(0.25, 1e6), "ten million": after(0.25, 1e7), "a seed": Sown(0.5), "spoilt": after(0.5, near),
	} {
		sample := server.Sample()
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				known := Sown(0.25)
				known.Follow(sample)
			}
		})
	}
}
