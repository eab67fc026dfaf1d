package tenure

import (
	"math"

	"holdfast/internal/shared/effects"
)

// freshStores is where an attempt may have put values that a replay would make anew. Each table has a bit, which several may share.
type freshStores struct {
	uses      effects.FreshUse
	tables    uint64
	disguised uint64 // those in which any column may have one
	copied    uint64 // those in which an id may have got into another column
}

// settingsBit stands for the settings, as if they were a table.
const settingsBit = 1 << 63

func tableBits(tables []effects.TableChanges, settings []effects.Setting) (bits uint64) {
	for _, table := range tables {
		bits |= 1 << (table.OID % 61)
	}
	if len(settings) > 0 {
		bits |= settingsBit
	}
	return bits
}

func (f *freshStores) add(st *effects.Statement) {
	if f.mayBeReadBy(st) { // it may copy one into any column, or into a setting
		f.tables, f.disguised = f.tables|tableBits(st.WritesTo, nil), f.disguised|tableBits(nil, st.Sets)
	}
	if f.uses |= st.Fresh; st.Fresh&effects.StoresFresh != 0 {
		f.tables |= tableBits(st.WritesTo, nil)
	}
	if st.WritesElsewhere() {
		f.copied = math.MaxUint64
	} else if st.Fresh&effects.StoresAsGiven == 0 {
		f.copied |= tableBits(st.WritesTo, nil)
	}
	if st.Fresh&effects.DisguisesFresh != 0 {
		f.disguised |= tableBits(st.WritesTo, st.Sets)
	}
}

// addBoundTime is for a statement that is given a parameter such as 'now'.
func (f *freshStores) addBoundTime(st *effects.Statement) {
	if st.Flags&effects.Writes != 0 {
		bits := tableBits(st.WritesTo, nil)
		f.uses, f.tables, f.copied = f.uses|effects.StoresClock, f.tables|bits, f.copied|bits
	}
}

// restsOnAny reports whether a statement that rests on some tables, or with nil on all, rests on one of those with these bits.
func restsOnAny(bits uint64, st *effects.Statement, tables []effects.TableChanges) bool {
	return bits != 0 && (tables == nil || bits&tableBits(tables, st.Gets) != 0)
}

// mayBeReadBy reports whether a write rests on a table that has such a value.
func (f *freshStores) mayBeReadBy(st *effects.Statement) bool {
	return st.Dependency == effects.OnOtherRows && restsOnAny(f.tables, st, st.RestsOn)
}

// spoilsCount reports whether a write may choose other rows by those values, of which its count would not tell.
func (f *freshStores) spoilsCount(st *effects.Statement) bool {
	return st.IfCut != nil && (f.rankedBy(st, st.IfCut.RestsOn) || st.Fresh&effects.ChoosesUnseen != 0 && f.mayBeReadBy(st))
}

// rankedBy reports whether such a statement may choose rows by the size of one of those values.
func (f *freshStores) rankedBy(st *effects.Statement, tables []effects.TableChanges) bool {
	return st.Fresh&effects.RanksFresh != 0 && restsOnAny(f.tables, st, tables) ||
		st.Fresh&effects.RanksNumbers != 0 && restsOnAny(f.tables&f.copied, st, tables)
}

// mayMislead reports whether they may have a write do something else with the same reply.
func (f *freshStores) mayMislead(st *effects.Statement) bool {
	seen := *f
	if st.RunsCode { // which sees what its own statement has stored
		seen.add(st)
	}
	return st.Flags&effects.Writes != 0 && (st.Fresh&effects.ComparesTimes != 0 && seen.uses&effects.StoresClock != 0 ||
		st.Fresh&effects.ChoosesUnseen != 0 && len(st.Gets) > 0 && f.disguised&settingsBit != 0 ||
		st.Dependency == effects.OnOtherRows && (seen.rankedBy(st, st.RestsOn) || restsOnAny(seen.disguised, st, st.RestsOn)))
}
