package datum

import (
	"fmt"

	"slipstream/internal/storedvalue"
)

// extensionType has the conversions of one base type. Either can be nil.
type extensionType struct {
	extension string
	// sent is for a version of the extension in which the type has a send function, and text for one in which it has none.
	// pg_upgrade keeps ltree before 1.2 and cube before 1.5, which have none.
	sent, text *Type
}

var isnType = extensionType{extension: "isn", text: &Type{Storage: Storage{Length: 8}, convert: formatISN}}

// extensionTypes is indexed by the type's name. Only a superuser or a trusted extension can create a base type.
var extensionTypes = map[string]extensionType{
	"citext":    {extension: "citext", sent: verbatim},
	"cube":      {extension: "cube", sent: newVariable(convertCube), text: newVariable(formatCube)},
	"hstore":    {extension: "hstore", sent: newVariable(convertHstore)},
	"query_int": {extension: "intarray", text: newVariable(formatQueryInt)},

	"ean13": isnType, "isbn": isnType, "isbn13": isnType, "ismn": isnType, "ismn13": isnType, "issn13": isnType,

	"ltree": newLtreeType(formatLtree), "lquery": newLtreeType(formatLquery), "ltxtquery": newLtreeType(formatLtxtquery),

	"geometry":  {extension: "postgis", sent: newVariable(convertGeometry)},
	"geography": {extension: "postgis", sent: newVariable(convertGeometry)},
	"raster":    {extension: "postgis_raster", text: newVariable(formatRaster)},

	"vector":    {extension: "vector", sent: newVariable(convertDenseVector(4))},
	"halfvec":   {extension: "vector", sent: newVariable(convertDenseVector(2))},
	"sparsevec": {extension: "vector", sent: newVariable(convertSparseVector)},
}

// newLtreeType returns a type of the extension ltree, whose send format is a version byte and the text.
func newLtreeType(format conversion) extensionType {
	return extensionType{extension: "ltree", text: newVariable(format), sent: newVariable(func(output, payload []byte) ([]byte, error) {
		return format(append(output, 1), payload)
	})}
}

// NewTextOnly is NewBase for a type without a send function. Its values are converted to text, as pgoutput sends them.
func NewTextOnly(storage Storage, name string, oid uint32) *Type {
	known := extensionTypes[name].text
	if storedvalue.Extensions[name] != "" && storage.Length > 0 {
		known = &Type{Storage: storage, convert: formatStoredBytes}
	}
	if known == nil || known.Length != storage.Length {
		return NewUnsupported(storage, name, oid)
	}
	nestingErr := fmt.Errorf("%w %s (OID %d) inside another type: it has no send function", ErrUnsupportedType, name, oid)
	return &Type{Storage: storage, convert: known.convert, nestingErr: nestingErr, hasStoredArrays: storedvalue.IsElement(name)}
}

// ListExtensionTypes returns the names of the extensions' types that have a conversion, and the extension of each.
func ListExtensionTypes() (typeNames, extensionNames []string) {
	for name, known := range extensionTypes {
		typeNames, extensionNames = append(typeNames, name), append(extensionNames, known.extension)
	}
	for name, extension := range storedvalue.Extensions {
		typeNames, extensionNames = append(typeNames, name), append(extensionNames, extension)
	}
	return typeNames, extensionNames
}
