package takeover

import (
	"holdfast/internal/proxy/relay/catalog"
	"holdfast/internal/proxy/relay/judgement"
)

// NoteTexts keeps those of an attempt's texts that a successor must judge again, if there is room for all.
// It will have only the newest catalog, so it can acquit no text that has met more than one change.
func (d *SchemaDebts) NoteTexts(j *judgement.Attempt, db *catalog.Copy) {
	size := 0
	for _, on := range j.Relied() {
		if !on.MayHaveChanged(db) {
			continue
		}
		if size += len(on.Text()); size > MaxQuery || on.MayHaveMetSeveral(db) {
			return
		}
		d.Texts, d.Names = append(d.Texts, string(on.Text())), append(d.Names, on.Query().Names()...)
	}
	d.Met = true
}
