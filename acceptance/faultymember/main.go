// Command faultymember is the Byzantine member of the acceptance tests. It shares no code with package harness.
//
// It runs a node without an API behind a filter, and takes the flags of `quorate node`. It votes for every block,
// checkpoint and closing, denies all state, and replays and alters replies. With --equivocate it is also a faulty sender and relay.
package main

import (
	"context"
	"log"
	"log/slog"

	"github.com/spf13/pflag"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/node"
)

func main() {
	configPath := pflag.String("config", "", "TOML settings `file`")
	isEquivocating := pflag.Bool("equivocate", false, "propose conflicting batches and stamps, and withhold their certificates")
	replacedLink := pflag.String("replace-locks", "", "reveal one hidden certificate of a `link` after another: root or child")
	config.AddNodeFlags(pflag.CommandLine)
	pflag.Parse()
	settings, err := config.LoadNode(*configPath, pflag.CommandLine)
	if err != nil {
		log.Fatal(err)
	}
	m := &member{isEquivocating: *isEquivocating || *replacedLink != "", isReplacingLocks: *replacedLink != ""}
	m.service, err = node.Open(settings, node.Environment{Counter: counter.NewRaw(), Logger: slog.Default(), WrapNetwork: m.wrapNetwork})
	if err != nil {
		log.Fatal(err)
	}
	go m.runCollector()
	if m.isReplacingLocks {
		go (&sender{member: m}).replaceLocks(*replacedLink)
	} else if m.isEquivocating {
		go (&sender{member: m}).runIncarnations()
	}
	log.Fatal(m.service.Run(context.Background()))
}
