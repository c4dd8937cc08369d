package keyfile

import (
	"errors"
	"fmt"
	"slices"
)

// ReadNodeTokens returns the tokens that a node accepts from its token_file and its read_token_file, which may be "".
// With an error, the results still hold the tokens that are valid. A token of both files may only read.
func ReadNodeTokens(tokenFile, readTokenFile string) (publishTokens, readTokens []Token, err error) {
	var errs []error
	if publishTokens, err = readAcceptedTokens(tokenFile); err != nil {
		errs = append(errs, fmt.Errorf("token_file: %w", err))
	}
	if readTokenFile != "" {
		if readTokens, err = readAcceptedTokens(readTokenFile); err != nil {
			errs = append(errs, fmt.Errorf("read_token_file: %w", err))
		}
	}
	isReadToken, publishCount := map[string]bool{}, len(publishTokens)
	for _, token := range readTokens {
		isReadToken[token.Secret] = true
	}
	publishTokens = slices.DeleteFunc(publishTokens, func(token Token) bool { return isReadToken[token.Secret] })
	if len(publishTokens) < publishCount {
		errs = append(errs, fmt.Errorf("read_token_file %s shares a token with token_file %s: remove it from one of them",
			readTokenFile, tokenFile))
	}
	return publishTokens, readTokens, errors.Join(errs...)
}
