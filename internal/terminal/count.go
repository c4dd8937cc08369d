package terminal

import "fmt"

// FormatCount returns "1 noun" or "N nouns".
func FormatCount[T int | uint64](count T, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
