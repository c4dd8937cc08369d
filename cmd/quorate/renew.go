package main

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/terminal"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/timestamping"
)

// authorityFlags name a timestamp authority.
type authorityFlags struct{ url, rootsPath string }

func (f *authorityFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.url, "timestamp-url", "", "get an RFC 3161 token from the authority at `URL`")
	command.Flags().StringVar(&f.rootsPath, "timestamp-ca", "", "refuse a token that no root certificate in this PEM `FILE` certifies")
}

func (f *authorityFlags) loadAuthority() (authority timestamping.Authority, err error) {
	if parsed, err := url.Parse(f.url); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return authority, newUsageError(errors.New("--timestamp-url is missing or invalid, expected an http:// or https:// URL"))
	}
	authority.URL = f.url
	if authority.Roots, err = readTimestampRoots(f.rootsPath); err != nil {
		return authority, newUsageError(err)
	}
	return authority, nil
}

// readTimestampRoots returns nil if path is empty.
func readTimestampRoots(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("--timestamp-ca: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("--timestamp-ca %s has no PEM certificate", path)
	}
	return roots, nil
}

type renewCommand struct {
	authorityFlags
	command *cobra.Command
	isJSON  bool
}

func newRenewCommand() *cobra.Command {
	r := &renewCommand{command: &cobra.Command{
		Use:   "renew --timestamp-url URL PATH...",
		Short: "Add an RFC 3161 timestamp token over evidence and its earlier tokens",
		Long: `Get a token that proves that the evidence, and every earlier token over it, exists now. Run it again
before the authority's certificate expires. The authority receives only a hash, and no evidence changes.

The tokens of a file are in FILE.timestamps. A directory, such as a node's archive_dir, gets one token
for all its exports and checkpoints, in DIRECTORY/quorate.timestamps. Other tokens below it
are renewed too. "quorate verify --timestamp-ca FILE" reports what the tokens prove.`,
		Example: `  quorate renew --timestamp-url https://tsa.example/ --timestamp-ca tsa-root.pem day.export
  quorate renew --timestamp-url https://tsa.example/ --timestamp-ca tsa-root.pem /mnt/archive/quorate`,
		Args: cobra.MinimumNArgs(1),
	}}
	r.addFlags(r.command)
	r.command.Flags().BoolVar(&r.isJSON, "json", false, "print one JSON object for each new token")
	requireFlags(r.command, "timestamp-url")
	r.command.RunE = r.runRenew
	return r.command
}

// runRenew continues after a failure, so that one damaged token does not let the others expire.
func (r *renewCommand) runRenew(command *cobra.Command, paths []string) error {
	authority, err := r.loadAuthority()
	if err != nil {
		return err
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil {
			return newUsageError(err)
		} else if !info.IsDir() && !info.Mode().IsRegular() {
			return newUsageError(fmt.Errorf("%s is neither a regular file nor a directory", path))
		}
	}
	var failure error
	reportFailure := func(err error) {
		if err != nil {
			printNotice(command, "%v", err)
			failure = exitError{code: exitCodeFailure}
		}
	}
	for _, path := range paths {
		nestedChains, err := timestamping.FindNestedChains(path)
		reportFailure(err)
		files, err := listEvidenceFiles([]string{path})
		ownChain := timestamping.GetChainPath(path)
		if reportFailure(err); err == nil && (len(files) > 0 || len(nestedChains) == 0 || isDirectory(ownChain)) {
			reportFailure(r.addToken(authority, ownChain, files))
		}
		for _, nested := range nestedChains {
			reportFailure(r.addToken(authority, nested, nil))
		}
	}
	return failure
}

func (r *renewCommand) addToken(authority timestamping.Authority, chainPath string, paths []string) error {
	renewal, err := authority.AddToken(r.command.Context(), chainPath, paths)
	if err != nil {
		return fmt.Errorf("no token was added to %s: %w", chainPath, err)
	}
	printRenewalWarnings(r.command, renewal)
	if r.isJSON {
		return printJSONLine(r.command.OutOrStdout(), renewal)
	}
	return writeRenewal(r.command.OutOrStdout(), renewal)
}

func printRenewalWarnings(command *cobra.Command, renewal *timestamping.Renewal) {
	for _, warning := range renewal.Warnings {
		printNotice(command, "%s", warning)
	}
}

func writeRenewal(output io.Writer, renewal *timestamping.Renewal) error {
	_, err := fmt.Fprintf(output, "Wrote %s: a token of %s over %s and %s. Renew it by %s.\n",
		terminal.EscapeControls(renewal.TokenPath), renewal.Time, terminal.FormatCount(renewal.NewFileCount, "new file"),
		terminal.FormatCount(renewal.EarlierTokenCount, "earlier token"), renewal.Expiry)
	return err
}
