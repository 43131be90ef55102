package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"slipstream/internal/admin"
	"slipstream/internal/textfile"
)

// replicaAction is an operator command that sends one request to each replica of a fleet.
type replicaAction[Result any] struct {
	defaultTimeout time.Duration
	// isSerial makes the command finish with one replica before it starts on the next.
	isSerial bool
	// stopsAtError makes a serial command skip the remaining replicas once one may not have finished.
	stopsAtError bool
	run          func(ctx context.Context, replica replicaClient, arguments []string) (Result, error)
	// print returns false if the result is a failure.
	print func(output io.Writer, result Result) bool
}

type replicaClient struct{ url, token string }

// refusalError is a replica's error response, without the URL that the report has already.
type refusalError struct{ *admin.ResponseError }

func (e refusalError) Error() string { return e.Message }

// mayHaveStarted reports whether a request that has failed with err can have had an effect.
func mayHaveStarted(err error) bool {
	refusal, isRefusal := errors.AsType[refusalError](err)
	return !isRefusal || refusal.StatusCode >= http.StatusInternalServerError
}

func (c replicaClient) post(ctx context.Context, path string, input, output any) error {
	err := admin.CallWithToken(ctx, c.token, http.MethodPost, c.url, path, input, output)
	if refusal, isRefusal := errors.AsType[*admin.ResponseError](err); isRefusal {
		return refusalError{refusal}
	}
	return err
}

// actionReport is the JSON output of a replicaAction.
type actionReport[Result any] struct {
	IsSuccess bool                    `json:"success"`
	Replicas  []replicaReport[Result] `json:"replicas"`
}

type replicaReport[Result any] struct {
	AdminURL string  `json:"admin_url"`
	Result   *Result `json:"result,omitempty"`
	Error    string  `json:"error,omitempty"`
}

func (a replicaAction[Result]) newCommand(command *cobra.Command) *cobra.Command {
	flags := newOperatorCommand(command).Flags()
	targets := addFleetFlags(flags)
	tokenPath := flags.String("admin-token-file", "", "`file` with the replicas' admin token, if they have one")
	timeout := flags.Duration("timeout", a.defaultTimeout, "time limit for each replica")
	markCommandLineOnly(flags, "timeout")

	command.RunE = func(_ *cobra.Command, arguments []string) error {
		token, err := textfile.ReadToken(*tokenPath)
		if err != nil {
			return newUsageError("--admin-token-file: %w", err)
		}
		urls, err := targets.listURLs()
		if err != nil {
			return err
		}
		fleet := fetchFleet(command.Context(), urls)
		if len(fleet.Replicas)+len(fleet.Unreachable) == 0 {
			return fmt.Errorf("no replica follows %s", strings.Join(urls, ", "))
		}
		report := actionReport[Result]{IsSuccess: true, Replicas: make([]replicaReport[Result], len(fleet.Replicas))}
		var group sync.WaitGroup
		var isStopped atomic.Bool
		for index, replica := range fleet.Replicas {
			if isStopped.Load() {
				report.Replicas[index] = replicaReport[Result]{AdminURL: replica.AdminURL, Error: "not started, because an earlier replica has not finished"}
				continue
			}
			group.Go(func() {
				ctx, cancel := context.WithTimeout(command.Context(), *timeout)
				defer cancel()
				report.Replicas[index].AdminURL = replica.AdminURL
				if result, err := a.run(ctx, replicaClient{replica.AdminURL, token}, arguments); err != nil {
					report.Replicas[index].Error = err.Error()
					isStopped.Store(a.stopsAtError && mayHaveStarted(err))
				} else {
					report.Replicas[index].Result = &result
				}
			})
			if a.isSerial {
				group.Wait()
			}
		}
		group.Wait()
		for _, node := range fleet.Unreachable {
			report.Replicas = append(report.Replicas, replicaReport[Result]{AdminURL: node.AdminURL, Error: node.Reason})
		}
		return a.printReport(command, report)
	}
	return command
}

func (a replicaAction[Result]) printReport(command *cobra.Command, report actionReport[Result]) error {
	var text strings.Builder
	for _, replica := range report.Replicas {
		fmt.Fprintf(&text, "%s: ", formatNodeName(replica.AdminURL))
		if replica.Result == nil {
			fmt.Fprintf(&text, "error: %s\n", replica.Error)
		}
		report.IsSuccess = replica.Result != nil && a.print(&text, *replica.Result) && report.IsSuccess
	}
	if err := printResult(command, report, func(output io.Writer) { fmt.Fprint(output, text.String()) }); err != nil || report.IsSuccess {
		return err
	}
	return errReported
}
