package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
)

// feedFilter is the flags that query and subscribe share. Its JSON is part of a cursorFile.
type feedFilter struct {
	Sender string `json:"sender,omitempty"`
	// Topic is the lowest of the topics, and OtherTopics are the others in ascending order.
	Topic       string   `json:"topic,omitempty"`
	OtherTopics []string `json:"other_topics,omitempty"`
	TopicPrefix string   `json:"topic_prefix,omitempty"`
	Key         string   `json:"key,omitempty"`
}

// addFlags puts all topics into OtherTopics. sortTopics must follow the parsing.
func (f *feedFilter) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.Sender, "sender", "", "only bulletins of `MEMBER`")
	flags.StringArrayVar(&f.OtherTopics, "topic", nil, "only bulletins with `TOPIC`; repeat it for any of several")
	flags.StringVar(&f.TopicPrefix, "topic-prefix", "", "only bulletins whose topic starts with `PREFIX`, or is a --topic")
	flags.StringVar(&f.Key, "key", "", "only bulletins whose header named key is `KEY`")
}

func (f *feedFilter) sortTopics() {
	topics := slices.Compact(slices.Sorted(slices.Values(f.OtherTopics)))
	if f.OtherTopics = nil; len(topics) > 0 {
		f.Topic, f.OtherTopics = topics[0], append(f.OtherTopics, topics[1:]...)
	}
}

// formatFlags returns the flags that select f. Equal filters have equal texts.
func (f *feedFilter) formatFlags() string {
	text := fmt.Appendf(nil, "--sender %q --topic %q", f.Sender, f.Topic)
	for _, topic := range f.OtherTopics {
		text = fmt.Appendf(text, " --topic %q", topic)
	}
	if f.TopicPrefix != "" {
		text = fmt.Appendf(text, " --topic-prefix %q", f.TopicPrefix)
	}
	if f.Key != "" {
		text = fmt.Appendf(text, " --key %q", f.Key)
	}
	return string(text)
}

func (f *feedFilter) applyToQuery(query *client.Query) {
	query.Sender, query.Topic, query.Topics, query.TopicPrefix, query.Key = f.Sender, f.Topic, f.OtherTopics, f.TopicPrefix, f.Key
}

func (f *feedFilter) applyToSubscription(options *client.SubscribeOptions) {
	options.Sender, options.Topic, options.Topics, options.TopicPrefix, options.Key = f.Sender, f.Topic, f.OtherTopics, f.TopicPrefix, f.Key
}
