package catalog

// isRowTypeUsed reports whether a column, a domain or a range has the row type of relation, or its array. It reads all columns and types.
func (v *view) isRowTypeUsed(relation uint32) bool {
	rowTypes := map[uint32]bool{}
	for r := range v.findAllRows(typeOID) {
		if v.getOID(r, typeRelation) == relation {
			rowTypes[v.getOID(r, typeOID)] = true
		}
	}
	for r := range v.findAllRows(typeOID) {
		if rowTypes[v.getOID(r, typeElement)] {
			rowTypes[v.getOID(r, typeOID)] = true
		}
	}
	for _, reference := range []field{attributeType, typeBase, rangeSubtype} {
		for r := range v.findAllRows(reference) {
			if rowTypes[v.getOID(r, reference)] {
				return true
			}
		}
	}
	return false
}
