package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ceremony"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

func newKeygenCommand() *cobra.Command {
	var name, legalName, address, directory, publicKeyPath string
	command := &cobra.Command{
		Use:   "keygen --name NAME --legal-name TEXT --address HOST:PORT --dir DIR",
		Short: "Generate one firm's keys and its public member file",
		Long: `Generate one firm's identity key and node key, and the member file that goes into the roster.
With --identity-public-key, the identity key stays in your HSM.
Existing keys are never overwritten. The next step is "quorate roster create".`,
		Example: `  quorate keygen --name alder --legal-name "Alder Securities Ltd" --address 10.1.0.10:7000 --dir keys`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			keys, err := ceremony.GenerateKeys(name, legalName, address)
			identityLine := "  identity.key  private: signs the roster. Keep it offline.\n"
			if err == nil && command.Flags().Changed("identity-public-key") {
				var publicKey evidence.PublicKey
				if publicKey, err = keyfile.ReadPublicKey(publicKeyPath); err == nil {
					identityLine, err = "", keys.UseExternalIdentity(publicKey)
				}
			}
			if err != nil {
				return newUsageError(err)
			}
			if err := keys.Write(directory); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), `Wrote the keys of %s to %s:
%s  node.key      private: copy it to the node's host.
  member.json   public: send it to the firm that runs "quorate roster create" or "quorate roster next".
`, name, directory, identityLine)
			return nil
		},
	}
	command.Flags().StringVar(&name, "name", "", "member `name` in records and commands: lowercase letters, digits, '.', '_' and '-'")
	command.Flags().StringVar(&legalName, "legal-name", "", "the firm's legal `name`, shown in audit reports")
	command.Flags().StringVar(&address, "address", "", "`HOST:PORT` at which the other members reach this node; it can change later")
	command.Flags().StringVar(&directory, "dir", "", "output `directory`")
	command.Flags().StringVar(&publicKeyPath, "identity-public-key", "", "`file` with the Ed25519 public key of an identity key in an HSM")
	requireFlags(command, "name", "legal-name", "address", "dir")
	return command
}
