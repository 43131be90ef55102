package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"slipstream/internal/lab/bench"
	"slipstream/internal/lab/job"
)

// The values of --job-kind.
const (
	bulkJobs, migrationJobs, allJobs = "bulk", "migration", "all"
)

const (
	// A migration has a fifth of --job-rows, and up to maxPartitionCount partitions.
	migrationRowDivisor = 5
	maxPartitionCount   = 1000
	dashboardDuration   = 1500 * time.Millisecond
)

// jobSelection holds the flags that name the jobs to measure.
type jobSelection struct {
	paths          []string
	setUpPath      string
	generatedCount uint64
	generatedKind  string
	rowCount       int64
}

func (s *jobSelection) addFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&s.paths, "job", nil, "SQL file to run under the load, or a directory of files NAME"+job.ScriptSuffix+" (repeatable)")
	flags.StringVar(&s.setUpPath, "set-up", "", "SQL file that creates the job's tables (default: NAME"+job.SetUpSuffix+" beside the job)")
	flags.Uint64Var(&s.generatedCount, "generate", 0, "number of jobs to generate, from consecutive seeds that start at --seed")
	flags.StringVar(&s.generatedKind, "job-kind", allJobs, "`kind` of the generated jobs: bulk, migration, or all, which gives odd seeds a migration")
	flags.Int64Var(&s.rowCount, "job-rows", 5_000_000, "rows in the table of a generated job; fewer if they are wide, and a fifth in a migration")
}

func (s jobSelection) isEmpty() bool { return len(s.paths) == 0 && s.generatedCount == 0 }

func (s jobSelection) loadJobs(firstSeed uint64) (jobs []job.Job, err error) {
	if s.isEmpty() {
		return nil, fmt.Errorf("the scenario %s needs --job or --generate", bench.JobScenario)
	}
	if s.rowCount < job.MinimumRowCount {
		return nil, fmt.Errorf("--job-rows is %d, but must be at least %d", s.rowCount, job.MinimumRowCount)
	}
	if kinds := []string{bulkJobs, migrationJobs, allJobs}; !slices.Contains(kinds, s.generatedKind) {
		return nil, fmt.Errorf("--job-kind is %q: expected one of %s", s.generatedKind, strings.Join(kinds, ", "))
	}
	for _, path := range s.paths {
		loaded, err := job.Load(path, s.setUpPath)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, loaded...)
	}
	for index := range s.generatedCount {
		if seed := firstSeed + index; s.generatedKind == migrationJobs || s.generatedKind == allJobs && seed%2 == 1 {
			migration := job.GenerateMigration(seed, job.MigrationSize{RowCount: s.rowCount / migrationRowDivisor, MaxPartitionCount: maxPartitionCount})
			jobs = append(jobs, migration.ToJob(fmt.Sprintf("migration-%d", seed), dashboardDuration))
		} else {
			jobs = append(jobs, job.Generate(seed, s.rowCount))
		}
	}
	return jobs, nil
}

// runJobs measures each job on a new cluster, and continues after one that fails.
func runJobs(command *cobra.Command, options bench.Options, selection jobSelection) error {
	jobs, err := selection.loadJobs(cmp.Or(options.Seed, uint64(rand.Uint32())))
	if err != nil {
		return err
	}
	var results []*bench.Result
	var failures []error
	for index := 0; index < len(jobs) && command.Context().Err() == nil; index++ {
		jobOptions, name := options, jobs[index].Name
		jobOptions.Job, jobOptions.OutputDirectory = &jobs[index], filepath.Join(options.OutputDirectory, name)
		if options.Directory != "" {
			jobOptions.Directory = filepath.Join(options.Directory, name)
		}
		result, err := runBench(command, jobOptions)
		if result != nil {
			results = append(results, result)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("job %s: %w", name, err))
		}
	}
	bench.WriteJobTable(command.OutOrStdout(), results)
	return errors.Join(failures...)
}
