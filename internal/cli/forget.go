package cli

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"slipstream/internal/admin"
	"slipstream/internal/operator"
)

func newForgetCommand() *cobra.Command {
	command := newOperatorCommand(&cobra.Command{
		Use: "forget NODE_URL... {--admin-url URL | --data-dir DIR}", Args: cobra.MinimumNArgs(1),
		Short: "Have relays forget nodes that were removed on purpose",
		Long: "A relay remembers a node for a week after it has left, and status reports it as missing. This ends that.\n" +
			"Run it on the relay's machine, with the URLs that status shows.",
	})
	targets := addFleetFlags(command.Flags())
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		urls, err := targets.listURLs()
		if err != nil {
			return err
		}
		nodeURLs := make([]string, len(arguments))
		for index, argument := range arguments {
			nodeURLs[index] = normalizeURL(argument)
		}
		var forgotten operator.Followers
		for _, relay := range fetchFleet(command.Context(), urls).Relays {
			request := operator.Followers{AdminURLs: slices.DeleteFunc(relay.MissingFollowerURLs, func(url string) bool {
				return !slices.Contains(nodeURLs, resolveFollowerURL(url, relay.AdminURL))
			})}
			if len(request.AdminURLs) == 0 {
				continue
			}
			var response operator.Followers
			if err := admin.Call(command.Context(), http.MethodPost, relay.AdminURL, operator.ForgetPath, request, &response); err != nil {
				return err
			}
			for _, url := range response.AdminURLs {
				forgotten.AdminURLs = append(forgotten.AdminURLs, resolveFollowerURL(url, relay.AdminURL))
			}
		}
		if unknown := slices.DeleteFunc(nodeURLs, func(url string) bool { return slices.Contains(forgotten.AdminURLs, url) }); len(unknown) > 0 {
			return fmt.Errorf("no relay that answers at %s lists %s as missing", strings.Join(urls, ", "), strings.Join(unknown, ", "))
		}
		return printResult(command, forgotten, func(output io.Writer) { fmt.Fprintf(output, "Forgot %s.\n", strings.Join(arguments, ", ")) })
	}
	return command
}
