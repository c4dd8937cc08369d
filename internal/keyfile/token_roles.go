package keyfile

import (
	"errors"
	"fmt"
	"slices"
)

// ReadNodeTokens returns the tokens that a node accepts from its token_file and its read_token_file, which may be "".
// With an error, the results still hold the tokens that are valid. A token of both files may only read.
func ReadNodeTokens(tokenFile, readTokenFile string) (publishTokens, readTokens []string, err error) {
	var errs []error
	if publishTokens, err = readAcceptedTokens(tokenFile); err != nil {
		errs = append(errs, fmt.Errorf("token_file: %w", err))
	}
	if readTokenFile != "" {
		if readTokens, err = readAcceptedTokens(readTokenFile); err != nil {
			errs = append(errs, fmt.Errorf("read_token_file: %w", err))
		}
	}
	sortedReadTokens, publishCount := slices.Sorted(slices.Values(readTokens)), len(publishTokens)
	publishTokens = slices.DeleteFunc(publishTokens, func(token string) bool {
		_, isReadToken := slices.BinarySearch(sortedReadTokens, token)
		return isReadToken
	})
	if len(publishTokens) < publishCount {
		errs = append(errs, fmt.Errorf("read_token_file %s shares a token with token_file %s: remove it from one of them",
			readTokenFile, tokenFile))
	}
	return publishTokens, readTokens, errors.Join(errs...)
}
