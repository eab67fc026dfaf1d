package store

import (
	"cmp"
	"encoding/json"
	"strings"
)

// readDefinition also takes one of an earlier release, which did not note which indexes belong to a constraint.
// A unique one is taken for a constraint's, unless it has the name that only CREATE INDEX generates.
func readDefinition(text []byte) (def Definition, err error) {
	var noted struct{ Indexes []struct{ Constraint *bool } }
	if err := cmp.Or(json.Unmarshal(text, &def), json.Unmarshal(text, &noted)); err != nil {
		return def, err
	}
	for i, index := range def.Indexes {
		if noted.Indexes[i].Constraint != nil || !index.Unique || index.Primary {
			continue
		}
		name := def.Name
		for _, column := range index.Columns {
			name += "_" + def.Columns[column].Name
		}
		def.Indexes[i].Constraint = strings.TrimRight(index.Name, "0123456789") != name+"_idx"
	}
	return def, nil
}
