# Read by packaging/build-deb, which sets the variables and fills dist/staging.
name: quorate
version: ${PACKAGE_VERSION}
arch: ${PACKAGE_ARCHITECTURE}
section: net
maintainer: Hillcrest Clearing Union
license: Apache-2.0
description: |
  Byzantine fault-tolerant bulletins with trusted time
  Delivers each member's bulletins to every honest member of a group, with one
  agreed time interval and a proof that verifies offline.
depends: [passwd]
suggests: [chrony, nodejs]
umask: 0o022
scripts:
  postinstall: packaging/postinst
  preremove: packaging/prerm
  postremove: packaging/postrm
contents:
  - { src: dist/staging/quorate, dst: /usr/bin/quorate }
  - { src: packaging/config.toml, dst: /etc/quorate/config.toml, type: config|noreplace }
  - { src: packaging/quorate.service, dst: /lib/systemd/system/quorate.service }
  - { src: packaging/alerts.yml, dst: /usr/share/quorate/alerts.yml }
  - { src: dist/staging/completion.bash, dst: /usr/share/bash-completion/completions/quorate }
  - { src: dist/staging/completion.zsh, dst: /usr/share/zsh/vendor-completions/_quorate }
  - { src: dist/staging/completion.fish, dst: /usr/share/fish/vendor_completions.d/quorate.fish }
  - { src: verifier/verify.mjs, dst: /usr/share/quorate/verify.mjs }
  - { src: dist/staging/doc/, dst: /usr/share/doc/quorate, type: tree }
  - { src: LICENSE, dst: /usr/share/doc/quorate/copyright }
