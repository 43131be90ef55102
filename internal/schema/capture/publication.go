package capture

import "fmt"

// PublicationName is the publication of the replicated tables.
const PublicationName = "slipstream"

// Each open transaction with new tables locks one of these. Replicas copy the tables of one that finds none.
const (
	stagingPublicationCount = 16
	// generatedPublicationCount of them are GeneratedPublicationNames.
	generatedPublicationCount = 4
)

// PublicationNames are PublicationName and the staging publications (sql/primary_staging.sql). A table in any of them is published.
var PublicationNames = append([]string{PublicationName}, listStagingPublications()...)

// GeneratedPublicationNames have the tables whose rows include their stored generated columns.
var GeneratedPublicationNames = PublicationNames[len(PublicationNames)-generatedPublicationCount:]

// WALPublicationName has the tables that only the WAL source delivers (sql/primary_wal_only.sql). pgoutput does not read it.
const WALPublicationName = PublicationName + "_wal"

// OwnPublicationNames are PublicationNames and WALPublicationName.
var OwnPublicationNames = append([]string{WALPublicationName}, PublicationNames...)

func listStagingPublications() []string {
	names := make([]string, stagingPublicationCount)
	for index := range names {
		names[index] = fmt.Sprintf("%s_staging_%d", PublicationName, index+1)
	}
	return names
}
