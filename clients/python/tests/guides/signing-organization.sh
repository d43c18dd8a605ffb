# Plays the registry and the other members of a 2-of-3 group. The guide's reader is the member alpha.
# gamma enrolls and never runs, so each signature needs alpha.

work_directory=$PWD
registry_directory=$PWD/registry
DATA_DIR=$PWD/alpha-data
export FROSTPROOF_URL=http://127.0.0.1:7000
mkdir alpha beta gamma registry
REGISTRY_KEY=$(frostproof keys generate --key-file registry/registry.key)
serial=1
cd alpha

# The session has no terminal to confirm on.
frostproof() {
  case "$1 ${2-}" in
    "manifest enroll" | "manifest approve") command frostproof "$@" --yes ;;
    *) command frostproof "$@" ;;
  esac
}

# The session has neither systemd nor the signer's user.
chown() { test -f "$2" && test -f "$3"; }
systemctl() {
  case $1 in
    enable) frostproof-signer --config config.toml & signer_pid=$! ;;
    reload) kill -HUP "$signer_pid" ;;
    stop) kill "$signer_pid"; wait "$signer_pid" ;;
    restart) if [ -d "/proc/$signer_pid" ]; then systemctl stop; fi; systemctl enable ;;
    *) return 1 ;;
  esac
}

# Writes the configuration of the node in the directory $1, with the further settings "${@:2}".
write_config() {
  printf '%s\n' 'manifest = "manifest.json"' 'key_file = "node.key"' 'data_dir = "data"' "${@:2}" > "$1/config.toml"
}

publish_edition() {
  serial=$((serial + 1))
  (
    cd "$registry_directory"
    export FROSTPROOF_TOKEN=$admin_token
    sed -i "s/^serial = .*/serial = $serial/" plan.toml
    frostproof manifest build plan.toml --online --previous "edition-$((serial - 1))/manifest.json" \
      --output-directory "edition-$serial"
    frostproof manifest sign "edition-$serial" --key-file registry.key
    frostproof manifest publish "edition-$serial"
  )
}

# Signs a new file named $1, with the further options "${@:2}".
sign_file() {
  echo "$1" > "$work_directory/$1"
  FROSTPROOF_TOKEN=$admin_token frostproof sign --group left-pad "${@:2}" "$work_directory/$1"
}

expect_refusal() {
  local exit_status=0
  sign_file "$1" || exit_status=$?
  ((exit_status == 3))
}

has_unapproved_group_count() {
  local metrics
  metrics=$(curl -sf http://127.0.0.1:7400/metrics)
  grep -qx "frostproof_signer_unapproved_groups $1" <<< "$metrics"
}

after_create_the_operator_key() {
  cd "$registry_directory"
  cat > plan.toml << END
deployment_id = "example-registry"
serial = 1
gateways = [{ name = "gateway", key = "$(frostproof keys generate --key-file gateway/node.key)", address = "127.0.0.1:7100", replication_address = "127.0.0.1:7200" }]
coordinators = [{ name = "coordinator", key = "$(frostproof keys generate --key-file coordinator/node.key)", address = "127.0.0.1:7300" }]
signers = [
  { name = "alpha", organization = "alpha.example", key = "$(frostproof keys show --key-file ../alpha/node.key)" },
  { name = "beta", organization = "beta.example", key = "$(frostproof keys generate --key-file ../beta/node.key)" },
  { name = "gamma", organization = "gamma.example", key = "$(frostproof keys generate --key-file ../gamma/node.key)" },
]
group_defaults = { threshold = 2, formats = ["dsse"], requesters = ["gateway"] }
END
  frostproof manifest build plan.toml --output-directory edition-1
  write_config gateway 'http_listen = "127.0.0.1:7000"' 'listen = "127.0.0.1:7100"' 'replication_listen = "127.0.0.1:7200"'
  write_config coordinator 'listen = "127.0.0.1:7300"'
  for node in gateway coordinator; do
    cp edition-1/manifest.json $node
    echo "$REGISTRY_KEY" > $node/registry.pub
  done
  admin_token=$(frostproof gateway init --config gateway/config.toml)
  for node in gateway coordinator; do frostproof $node --config $node/config.toml & done
  cd "$work_directory"
  simulate_dkg left-pad 2 alpha/packages beta/packages gamma/packages
  cd alpha
}

after_import_a_groups_key_share() {
  for member in beta gamma; do (cd ../$member && frostproof keys import packages --online); done
  printf '%s\n' '[[groups]]' 'id = "left-pad"' 'members = ["alpha", "beta", "gamma"]' >> "$registry_directory/plan.toml"
  publish_edition
  for member in beta gamma; do
    (cd ../$member && frostproof manifest enroll --online --organization $member.example --registry-key "$REGISTRY_KEY")
  done
  write_config ../beta 'shares_file = "shares.json"'
  frostproof-signer --config ../beta/config.toml &
  beta_pid=$!
}

after_enroll_in_the_group() { sign_file left-pad-1.3.0.tgz; }

before_approve_requesters_and_formats() {
  sed -i 's/formats = \["dsse"\]/formats = ["dsse", "sshsig"]/' "$registry_directory/plan.toml"
  publish_edition
  frostproof manifest approve --config ../beta/config.toml --manifest "$registry_directory/edition-$serial/manifest.json"
  wait_until has_unapproved_group_count 1
}

after_approve_requesters_and_formats() {
  wait_until has_unapproved_group_count 0
  sign_file left-pad-1.3.1.tgz --format sshsig
}

# A refusal needs two declines, so beta takes the same policy. Unlike a reload, a restart has taken
# effect before the next request.
after_set_a_policy() {
  cp review ../beta
  sed -n '/^\[policy/,$p' config.toml >> ../beta/config.toml
  kill "$beta_pid"
  wait "$beta_pid"
  frostproof-signer --config ../beta/config.toml &
  systemctl restart
  expect_refusal is-even-1.0.0.tgz
  expect_refusal left-pad-1.4.0-rc1.tgz
  sign_file left-pad-1.4.0.tgz
}

after_read_the_audit_log() {
  local records
  records=$(frostproof audit search --data-dir "$DATA_DIR" --subject left-pad-1.3.0.tgz --event signed)
  grep left-pad-1.3.0.tgz <<< "$records"
}

after_upgrade() { sign_file left-pad-1.5.0.tgz; }

# An honest signer cannot be excluded, so the evidence is the sample's.
before_if_you_are_accused_or_excluded() {
  mkdir -p "$DATA_DIR/evidence"
  cp "$REPOSITORY_DIRECTORY/testdata/evidence/bundles/invalid-share.json" "$DATA_DIR/evidence/exclusion-sample.json"
  cp "$REPOSITORY_DIRECTORY/testdata/evidence/manifest-3-of-5.json" public-manifest.json
}

before_recover_from_a_lost_disk() {
  systemctl stop
  rm -r "$DATA_DIR"
  mkdir ../restored
  cp -p config.toml review node.key shares.json ../restored
  cd ../restored
}

after_recover_from_a_lost_disk() { sign_file left-pad-1.6.0.tgz; }
