package cluster

import "fmt"

// Collations is the versions of the libraries by which a server sorts text. Each is empty if it is not known, or nothing can use it.
type Collations struct {
	Libc string `json:",omitempty"`
	ICU  string `json:",omitempty"`
}

// Difference is for operators, and empty unless the two are known to differ.
func (c Collations) Difference(other Collations) string {
	for _, v := range [][3]string{{"the C library", c.Libc, other.Libc}, {"ICU", c.ICU, other.ICU}} {
		if v[1] != "" && v[2] != "" && v[1] != v[2] {
			return fmt.Sprintf("its collations of %s have version %s, not %s", v[0], v[1], v[2])
		}
	}
	return ""
}
