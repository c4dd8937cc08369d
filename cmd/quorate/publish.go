package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
	"github.com/hillcrest-clearing/quorate/internal/timearg"
)

// The exit codes of publish, in addition to the shared ones.
const (
	exitCodeRefused        = 3
	exitCodeOutcomeUnknown = 4
	exitCodeDropped        = 5
)

type publishCommand struct {
	connection
	command                        *cobra.Command
	id, topic, bodyPath, linesPath string
	notAfterText                   string
	// generatedID is empty with --id. Otherwise id is generatedID after the token's id prefix, once a refusal has named that.
	generatedID string
	// notAfter is nil without --not-after.
	notAfter      *evidence.Time
	headers, refs []string
}

func newPublishCommand() *cobra.Command {
	p := &publishCommand{command: &cobra.Command{
		Use:   "publish [TEXT]",
		Short: "Publish bulletins",
		Long: `Publish a bulletin, and wait until it is delivered and on the node's disk. Its body is TEXT, or
the exact bytes of --file or of standard input. --jsonl publishes one bulletin for each line.

Each bulletin has an id, a random one by default, so a retry never publishes it twice.

With --not-after, the node drops a bulletin whose interval would end after that trusted time.
TIME is RFC 3339 with an offset, or a duration from the node's trusted time, such as +2s.

Exit codes: 0 delivered, 2 invalid usage or input, 3 refused (not accepted),
4 outcome unknown (repeat the command with the --id that the message names),
5 dropped at its deadline (with --jsonl, the other lines are delivered).`,
		Example: `  quorate publish --config node-0/config.toml --topic halt --id halt-8841 "XYZ halted"
  quorate publish --topic correction --ref node-0:1 --header desk=equities "XYZ resumes at 15:00"
  quorate publish --topic halt --not-after +2s "XYZ halted"
  quorate publish --topic report --file report.pdf
  echo '{"topic": "halt", "body": "ABC halted"}' | quorate publish --jsonl -`,
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) > 1 {
				return fmt.Errorf("publish has %d arguments, expected at most 1: put the text in quotes", len(arguments))
			}
			return nil
		},
	}}
	flags := p.command.Flags()
	flags.StringVar(&p.id, "id", "", "idempotency `ID`; with --jsonl, line N gets ID-N unless it has its own")
	flags.StringVar(&p.topic, "topic", "", "`TOPIC` that subscribers and queries can filter by")
	flags.StringArrayVar(&p.headers, "header", nil, "header as `NAME=VALUE`; repeatable")
	flags.StringArrayVar(&p.refs, "ref", nil, "related bulletin as `SENDER:SEQUENCE`; repeatable")
	flags.StringVar(&p.notAfterText, "not-after", "",
		"drop the bulletin unless its interval ends by `TIME`; with --jsonl, for lines without their own")
	flags.StringVar(&p.bodyPath, "file", "", "read the body from `FILE`")
	flags.StringVar(&p.linesPath, "jsonl", "", "read JSON Lines from `FILE` (- is standard input), with the fields of POST /v1/bulletins")
	flags.DurationVar(&p.retryTimeout, "retry-timeout", 10*time.Second, "start no attempt after this `DURATION`; 0 makes one attempt")
	for _, name := range []string{"topic", "header", "ref", "file"} {
		p.command.MarkFlagsMutuallyExclusive("jsonl", name)
	}
	p.bindCommand(p.command, p.runPublish)
	return p.command
}

func (p *publishCommand) runPublish(node *client.Client, arguments []string) error {
	if p.id == "" {
		p.generatedID = client.GenerateID()
		p.id = p.generatedID
	}
	if len(arguments) > 0 && (p.linesPath != "" || p.bodyPath != "") {
		return newUsageError(fmt.Errorf("TEXT is %.40q, expected none with --file or --jsonl", arguments[0]))
	}
	if err := p.resolveNotAfter(node); err != nil {
		return err
	}
	if p.linesPath != "" {
		return p.publishLines(node)
	}
	content, err := p.buildContent(arguments)
	if err != nil {
		return newUsageError(err)
	}
	ctx, stop := p.newContext()
	defer stop()
	record, err := node.PublishItem(ctx, client.Item{Content: content, NotAfter: p.notAfter})
	if p.adoptIDPrefix(err) {
		content.ID = p.id
		record, err = node.PublishItem(ctx, client.Item{Content: content, NotAfter: p.notAfter})
	}
	if err != nil {
		return p.classifyFailure(err)
	}
	if output := newStoppableOutput(ctx, p.command.OutOrStdout()); p.isJSON {
		err = printJSONLine(output, record)
	} else {
		_, err = io.WriteString(output, formatDelivery("Published", record))
	}
	return p.classifyOutputFailure(err)
}

// findRefusal returns the problem of err if the node has accepted nothing, or else an empty one.
func findRefusal(err error) *client.Problem {
	problem, isProblem := errors.AsType[*client.Problem](err)
	if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); isUnknown || !isProblem {
		return new(client.Problem)
	}
	return problem
}

// adoptIDPrefix reports whether err is the first refusal that names the token's id prefix, and the generated id now has it.
func (p *publishCommand) adoptIDPrefix(err error) bool {
	prefix := findRefusal(err).IDPrefix
	if prefix == "" || p.id != p.generatedID {
		return false
	}
	p.id = prefix + p.generatedID
	return true
}

// newContext keeps a closed pipe or terminal from ending the process before it has named its id.
func (p *publishCommand) newContext() (context.Context, context.CancelFunc) {
	signal.Ignore(syscall.SIGPIPE)
	return newHangupContext(p.command)
}

// classifyOutputFailure returns nil for nil. The caller has not seen the records, so a repetition needs the same id.
func (p *publishCommand) classifyOutputFailure(err error) error {
	if err == nil {
		return nil
	}
	return exitError{code: exitCodeOutcomeUnknown, err: fmt.Errorf("print what was delivered: %w; %s", err, p.formatRetryHint())}
}

func formatDelivery(verb string, record *evidence.Record) string {
	return fmt.Sprintf("%s %s %d, id %s\nInterval  %s\n",
		verb, terminal.Escape(record.Sender), record.Sequence, terminal.Escape(record.ID), formatInterval(record.Interval))
}

// resolveNotAfter sets notAfter. A relative time never falls back on this host's clock.
func (p *publishCommand) resolveNotAfter(node *client.Client) error {
	if !p.command.Flags().Changed("not-after") {
		return nil
	}
	notAfter, err := timearg.Parse(p.notAfterText, time.Now())
	if err != nil {
		return newUsageError(fmt.Errorf("--not-after is %.100q, expected RFC 3339 with an offset, or a duration with a sign, such as +2s",
			p.notAfterText))
	}
	if timearg.IsRelative(p.notAfterText) {
		trusted, err := node.GetTime(p.command.Context())
		if err != nil {
			return p.classifyFailure(fmt.Errorf("get the trusted time for --not-after: %w", err))
		}
		if notAfter, err = timearg.Parse(p.notAfterText, trusted.Earliest.ToTime()); err != nil {
			return newUsageError(fmt.Errorf("--not-after: %w", err))
		}
	}
	p.notAfter = &notAfter
	return nil
}

func (p *publishCommand) classifyFailure(err error) error {
	if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); isUnknown {
		return exitError{code: exitCodeOutcomeUnknown, err: fmt.Errorf("%w; %s", err, p.formatRetryHint())}
	}
	if client.HasCode(err, client.CodeExpired) {
		return exitError{code: exitCodeDropped, err: fmt.Errorf("dropped: %w", err)}
	}
	return exitError{code: exitCodeRefused, err: fmt.Errorf("refused: %w", err)}
}

func (p *publishCommand) formatRetryHint() string {
	return "repeat the command with " + terminal.JoinForShell([]string{"--id", p.id})
}

func (p *publishCommand) buildContent(arguments []string) (content evidence.Content, err error) {
	content = evidence.Content{ID: p.id, Topic: p.topic, Headers: map[string]string{}}
	for _, header := range p.headers {
		name, value, hasValue := strings.Cut(header, "=")
		if _, isRepeated := content.Headers[name]; !hasValue || isRepeated {
			return content, fmt.Errorf("--header is %q, expected NAME=VALUE, once for each name", header)
		}
		content.Headers[name] = value
	}
	for _, ref := range p.refs {
		parsed, err := client.ParseRef(ref)
		if err != nil {
			return content, fmt.Errorf("--ref is %q, expected SENDER:SEQUENCE, such as node-0:42", ref)
		}
		content.Refs = append(content.Refs, parsed)
	}
	if len(arguments) > 0 && arguments[0] != "-" {
		content.Body = []byte(arguments[0])
	} else if content.Body, err = p.readBody(); err != nil {
		return content, err
	}
	return content, content.Validate()
}

func (p *publishCommand) readBody() ([]byte, error) {
	if p.bodyPath == "" && isTerminal(os.Stdin) {
		return nil, errors.New("the bulletin has no body: give TEXT, --file or --jsonl, or pipe it to standard input")
	}
	input, err := openInput(cmp.Or(p.bodyPath, "-"))
	if err != nil {
		return nil, err
	}
	defer input.Close()
	body, err := io.ReadAll(io.LimitReader(input, evidence.MaxBodySize+1))
	switch {
	case err != nil:
		return nil, err
	case len(body) > evidence.MaxBodySize:
		return nil, fmt.Errorf("%s has more than %d bytes, which is the limit of a body", input.Name(), evidence.MaxBodySize)
	case len(body) == 0: // Usually an earlier command of a pipeline failed, and a bulletin cannot be withdrawn.
		return nil, fmt.Errorf(`%s is empty: to publish an empty body, give "" as TEXT`, input.Name())
	}
	return body, nil
}
