package postgres

import (
	"encoding/binary"

	"holdfast/internal/shared/cluster"
)

// A table's page begins with the position of its last change, and then its checksum.
const pageLSNSize = 8

func pageLSN(page []byte) cluster.LSN {
	return cluster.LSN(binary.NativeEndian.Uint32(page))<<32 | cluster.LSN(binary.NativeEndian.Uint32(page[4:]))
}

// isHeap tells a table's page from an index's, which has a part of its own at the end.
func isHeap(page []byte) bool {
	const specialOffset = 16
	return int(binary.NativeEndian.Uint16(page[specialOffset:])) == len(page)
}

// checksumSeeds are part of PostgreSQL's format. The checksum is FNV-1a with a shift, in one lane for each.
var checksumSeeds = [...]uint32{
	0x5b1f36e9, 0xb8525960, 0x02ab50aa, 0x1de66d2a, 0x79ff467a, 0x9bb9f8a3, 0x217e7cd2, 0x83e13d2c,
	0xf8d4474f, 0xe39eb970, 0x42c6ae16, 0x993216fa, 0x7b093b5d, 0x98daff3c, 0xf718902a, 0x0b1c9cdb,
	0xe58f764b, 0x187636bc, 0x5d7b3bb1, 0xe73de7de, 0x92bec979, 0xcca6c0b2, 0x304a0979, 0x85aa43d4,
	0x783125bb, 0x6ca8eaa2, 0xe407eac6, 0x4b5cfc3e, 0x9fbf8c76, 0x15ca20be, 0xf2ca9fd3, 0x959bd756,
}

// intact reports whether a whole page has the checksum that belongs to it at that place in its relation.
func intact(page []byte, number uint32) bool {
	return binary.NativeEndian.Uint16(page[pageLSNSize:]) == checksum(page, number)
}

func checksum(page []byte, number uint32) uint16 {
	const rowSize = 4 * len(checksumSeeds)
	lanes := checksumSeeds
	mix := func(row []byte) {
		for i := range lanes {
			x := lanes[i] ^ binary.NativeEndian.Uint32(row[4*i:])
			lanes[i] = x*16777619 ^ x>>17
		}
	}
	var row [rowSize]byte
	copy(row[:], page)
	clear(row[pageLSNSize : pageLSNSize+2])
	mix(row[:])
	for at := rowSize; at < len(page); at += rowSize {
		mix(page[at:])
	}
	clear(row[:])
	mix(row[:])
	mix(row[:])
	for _, lane := range lanes {
		number ^= lane
	}
	return uint16(number%65535 + 1)
}
