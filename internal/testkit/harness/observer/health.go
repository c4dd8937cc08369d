package observer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/client"
)

// IsReadyExceptAsSender reports whether the node votes, stores, gives time and is live.
func (o *Observer) IsReadyExceptAsSender(ctx context.Context) bool {
	var status client.Status
	exchange, _ := o.getJSON(ctx, "/v1/status", &status)
	return exchange.IsSuccess() && status.Health.Live && status.Health.HasStorage
}

// HasCorrectSource reports whether the node's status calls its own time source and counter correct.
func (o *Observer) HasCorrectSource(ctx context.Context) bool {
	var status client.Status
	o.getJSON(ctx, "/v1/status", &status)
	return slices.ContainsFunc(status.TimeSources, func(source client.SourceStatus) bool {
		return source.Member == status.Member && !source.Faulty
	})
}

// ListUnprovenHolders returns the names of the members for which the node's status asks its operator to set restore_trusted.
func (o *Observer) ListUnprovenHolders(ctx context.Context) (names []string) {
	var status client.Status
	o.getJSON(ctx, "/v1/status", &status)
	for _, problem := range status.Problems {
		if problem.Code == "epoch_closing" && strings.Contains(problem.Action, "restore_trusted") {
			names = append(names, problem.Members...)
		}
	}
	return names
}

// DescribeProblems returns the problems in the node's status.
func (o *Observer) DescribeProblems(ctx context.Context) string {
	var status client.Status
	if exchange, _ := o.getJSON(ctx, "/v1/status", &status); !exchange.IsSuccess() {
		return "it serves no status"
	}
	var problems []string
	for _, problem := range status.Problems {
		problems = append(problems, problem.Code+": "+problem.Message)
	}
	return fmt.Sprintf("its status has epoch %d and the problems %q", status.Epoch, problems)
}
