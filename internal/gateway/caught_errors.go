package gateway

import (
	"context"
	"debug/elf"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/gateway/plantrace"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// PostgreSQL itself raises some errors that the primary would not, and it logs no error that an exception handler catches.
// slipstream.list_unavailable_objects has all their causes. A statement that has both a handler and such a cause is refused.
// Its words only decide whether it is traced. The trace then shows which definitions it really uses.

const (
	// superuserWord is the word that describeDefinitionsSQL adds to a SECURITY DEFINER function of a superuser of the primary.
	superuserWord = "slipstream_superuser_function"

	hiddenErrorSuffix = ", and an exception handler could hide that"
)

var (
	errUnavailableObject = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
		Message: "the query can use an object that this replica lacks, denies or has in another version" + hiddenErrorSuffix,
		Hint:    "slipstream status lists what is not replicated. Run the query on the primary."}
	errNeedsSuperuser = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
		Message: "the query uses a function or parameter that can need a superuser, which a replica does not have" + hiddenErrorSuffix,
		Hint:    "Run the query on the primary."}
	errAlteredTrace = &pgwire.Error{Code: pgerrcode.FeatureNotSupported,
		Message: "the query assigns a debugging parameter on which the replica's checks depend",
		Hint: "Leave debug_print_rewritten, debug_print_plan, debug_pretty_print and trace_notify unchanged. " +
			"If a function resets client_min_messages or sets it to log or lower, set client_encoding to UTF8."}
)

func newMissingLocaleError(name string) *pgwire.Error {
	return &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
		Message: fmt.Sprintf("the query can use a locale that the primary has and this replica lacks, such as %+q", name) + hiddenErrorSuffix,
		Hint:    "Run the query on the primary, or install the primary's locales and start the replica with an empty data directory."}
}

// unavailableKind is a value of the first column of slipstream.list_unavailable_objects.
type unavailableKind string

const (
	// kindMissing is a name whose lookup fails, which leaves no trace.
	kindMissing unavailableKind = "missing"
	// kindLocale is the placeholder of a collation that only the primary's initdb has imported (locales.sql).
	kindLocale unavailableKind = "locale"
	// kindDenied is a function that a replica lets nobody, or fewer roles than the primary, call.
	kindDenied unavailableKind = "denied"
	// kindSuperuser is a function that the primary's superusers may call only on the primary, and kindParameter such a parameter.
	kindSuperuser unavailableKind = "superuser"
	kindParameter unavailableKind = "parameter"
	// kindLibrary is a function in C. It is like kindSuperuser if its library can ask whether the caller is one.
	kindLibrary unavailableKind = "library"
	// kindSQLLibrary is a function in C that is not immutable. It can run any SQL if its library imports the server's interface for that.
	kindSQLLibrary unavailableKind = "sql_library"
	// kindServerLibrary is a function in C while the store lacks a foreign server. It is like kindDenied if its library can look one up.
	kindServerLibrary unavailableKind = "server_library"
	// kindUnloadedLibrary is a function in C whose library the store has not preloaded. It is like kindDenied if the library can depend on that.
	kindUnloadedLibrary unavailableKind = "unloaded_library"
	// kindExternal is a volatile function that is not known to keep its effects inside the transaction, so its caller cannot run twice.
	kindExternal unavailableKind = "external"
	// kindSettingClause is an extension's function with a SET clause of the gateway's settings. Any other such function is a placeholder.
	kindSettingClause unavailableKind = "setting_clause"
	// kindCatalog is a system catalog with a column that plantrace refuses under some snapshots.
	kindCatalog unavailableKind = "catalog"
)

var unavailableEffects = map[unavailableKind]statementEffects{
	kindMissing: usesMissingName, kindDenied: callsDeniedFunction, kindSuperuser: needsSuperuser, kindLibrary: needsSuperuser,
	kindServerLibrary: callsDeniedFunction, kindUnloadedLibrary: callsDeniedFunction,
	kindParameter: namesSuperuserParameter, kindLocale: namesMissingLocale, kindCatalog: readsUnreplicatedData,
	kindSQLLibrary: computesSQL | changesSettings, kindExternal: hasExternalEffects, kindSettingClause: hasSettingClause,
}

// requiredImports has the prefix of a symbol without which a library has no function of the kind.
var requiredImports = map[unavailableKind]string{
	kindLibrary: "superuser", kindSQLLibrary: "SPI_", kindServerLibrary: "GetForeignServer", kindUnloadedLibrary: "process_shared_preload_libraries_in_progress",
}

type libraryImport struct{ path, symbolPrefix string }

type unavailableObject struct {
	kind unavailableKind
	// functionOID is also that of a kindLocale, and zero for other objects. name is empty for a function that a query can call without a word.
	functionOID   uint32
	name, library string
}

// listUnavailableObjects requires c.lock.
func (c *definitionCache) listUnavailableObjects(ctx context.Context, conn *pgx.Conn) ([]unavailableObject, error) {
	const sql = "SELECT kind, function_oid, convert_to(name, getdatabaseencoding()), library FROM slipstream.list_unavailable_objects() ORDER BY 1, 2, 3"
	rows, _ := conn.Query(ctx, sql) // CollectRows returns the error.
	objects, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (object unavailableObject, err error) {
		var name []byte
		err = row.Scan(&object.kind, &object.functionOID, &name, &object.library)
		object.name = string(name)
		return object, err
	})
	return slices.DeleteFunc(objects, func(object unavailableObject) bool {
		required := libraryImport{object.library, requiredImports[object.kind]}
		if required.symbolPrefix == "" {
			return false
		}
		if _, isKnown := c.hasImport[required]; !isKnown {
			c.hasImport[required] = importsSymbol(required.path, required.symbolPrefix)
		}
		return !c.hasImport[required]
	}), err
}

// importsSymbol is also true for a library that cannot be read.
func importsSymbol(path, prefix string) bool {
	if filepath.Ext(path) != ".so" {
		path += ".so"
	}
	library, err := elf.Open(path)
	if err != nil {
		return true
	}
	defer library.Close()
	symbols, err := library.ImportedSymbols()
	return err != nil || slices.ContainsFunc(symbols, func(symbol elf.ImportedSymbol) bool { return strings.HasPrefix(symbol.Name, prefix) })
}

// addUnavailableObjects precedes the propagation of effects through the definitions.
func (i *effectIndex) addUnavailableObjects(objects []unavailableObject) {
	for _, object := range objects {
		effect := unavailableEffects[object.kind]
		token, isOperator := statement.GetOperatorToken(object.name)
		if lastPeriod := strings.LastIndexByte(object.name, '.'); object.kind == kindParameter && lastPeriod >= 0 {
			token = getNameWord(object.name[lastPeriod:]).ToQuoted()
		} else if !isOperator {
			token = getNameToken(object.name)
		}
		if object.name == "" {
			i.global |= effect
		} else {
			i.byWord[token] |= effect
		}
		if object.kind == kindLocale {
			effect = localeEffects
		}
		if object.functionOID != 0 {
			i.byOwner[object.functionOID] |= effect
			i.byCall[object.functionOID] |= effect
		}
		i.hasMissingName = i.hasMissingName || object.kind == kindMissing
		if object.kind == kindLocale && i.missingLocaleError == nil {
			i.missingLocaleError = newMissingLocaleError(object.name)
		}
	}
	if i.hasMissingName { // A cast to one of these types looks up a computed name.
		i.addWords("regtype regconfig regdictionary regcollation regoper regoperator", usesMissingName)
	}
	if i.missingLocaleError != nil {
		i.addWords("collate", looksUpCollation)
	}
}

// findDirectEffects returns the effects of the code of a query that no trace shows: its own as a DO block, and the checks of its domains.
func (i *effectIndex) findDirectEffects(query *statement.Statement, found statementEffects) (direct statementEffects) {
	if query.Command == statement.CommandDo {
		return found &^ callsDeniedFunction
	}
	for _, word := range query.Words {
		if slices.ContainsFunc(i.graph.byWord[word], func(node *definitionNode) bool { return node.isDomainCheck }) {
			direct |= i.byWord[word]
		}
	}
	return direct
}

// checkHandlers returns the refusal of a statement that has the effects found, or nil.
func (s *session) checkHandlers(found statementEffects) *pgwire.Error {
	if found&namesSuperuserParameter != 0 && found&changesSettings != 0 {
		found |= needsSuperuser
	}
	switch {
	case found&setsUnknownSetting != 0:
		return errUnknownSetting
	case found&hasSettingClause != 0:
		return errSettingClause
	case found&catchesErrors == 0:
		return nil
	case found&(usesMissingName|callsDeniedFunction) != 0, found&computesSQL != 0 && s.definitionIndex.hasMissingName:
		return errUnavailableObject
	case found&localeEffects == localeEffects && s.definitionIndex.missingLocaleError != nil:
		return s.definitionIndex.missingLocaleError
	case found&needsSuperuser != 0 && (s.login.canBecomeSuperuser || found&runsAsSuperuser != 0):
		return errNeedsSuperuser
	case found&lowersMessageLevel != 0 && s.canConversionFail(): // The conversion of a traced record could fail.
		return errAlteredTrace
	}
	return nil
}

// findHiddenError takes further findings of the traced statement, and returns its refusal or nil.
func (s *session) findHiddenError(found *plantrace.Findings) *pgwire.Error {
	const setConfigOID = 2078
	r, index := &s.reports, s.definitionIndex
	called := statementEffects(found.CommandEffects)
	if _, isCalled := found.ObjectOIDs[setConfigOID]; isCalled { // It does not report the role, or a name with a period.
		called |= r.possibleEffects & namesSuperuserParameter
	}
	for oid, isDefinition := range found.ObjectOIDs {
		called |= index.byCall[oid]
		if nodes := index.graph.byOwner[oid]; isDefinition && len(nodes) > 0 && !nodes[0].isOwn {
			r.reachedEffects |= index.byOwner[oid] &^ callsDeniedFunction // Its own trace tells a denied function from an overload.
		}
	}
	for word := range found.CommandWords {
		r.reachedEffects |= index.byWord[word] & (namesSuperuserParameter | altersTrace | localeEffects) // No tree has the arguments of EXECUTE.
	}
	if r.reachedEffects |= called; r.reachedEffects&altersTrace != 0 && (r.reachedEffects|r.possibleEffects)&changesSettings != 0 {
		return errAlteredTrace
	} else if called != 0 || len(found.CommandWords) > 0 { // A cached plan or an earlier statement's cursor can run the handler.
		r.reachedEffects |= r.possibleEffects & (catchesErrors | runsAsSuperuser | changesSettings)
	}
	return s.checkHandlers(r.reachedEffects)
}
