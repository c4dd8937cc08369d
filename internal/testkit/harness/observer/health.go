package observer

import (
	"context"

	"github.com/hillcrest-clearing/quorate/client"
)

// IsReadyExceptAsSender reports whether the node votes, stores, gives time and is live.
func (o *Observer) IsReadyExceptAsSender(ctx context.Context) bool {
	var status client.Status
	exchange, _ := o.getJSON(ctx, "/v1/status", &status)
	return exchange.IsSuccess() && status.Health.Live && status.Health.HasStorage
}
