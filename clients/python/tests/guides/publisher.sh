# The environment of docs/guides/publisher.md, and the checks of its results.

start_cluster --groups 2
ADMIN_TOKEN=$FROSTPROOF_TOKEN
frostproof tokens issue --name widget --group group-0,group-1 --json > token.json
TOKEN_ID=$(jq -r .id token.json)
FROSTPROOF_TOKEN=$(jq -r .token token.json)
mkdir dist
echo release > dist/widget-1.3.0.tgz
echo documentation > dist/widget-docs-1.3.0.tgz
echo '{"buildDefinition": {}, "runDetails": {}}' > provenance.json

# Succeeds if every thread of the process $1 has stopped.
is_stopped() {
  ! grep -h '^State:' "/proc/$1"/task/*/status | grep -v stopped > /dev/null
}

# Stops the first $2 signers of the cluster in the directory $1, and sets paused_process_ids.
pause_signers() {
  local process_id
  paused_process_ids=$(jq ".nodes[] | select(.name == \"signer-\(range($2))\").pid" "$1/cluster.json")
  for process_id in $paused_process_ids; do
    kill -STOP "$process_id"
    wait_until is_stopped "$process_id"
  done
}

# Succeeds if `frostproof "${@:2}"` lists $1 items.
has_item_count() {
  test "$(frostproof "${@:2}" --json | jq '.items | length')" = "$1"
}

before_sign_from_ci_without_a_stored_secret() {
  mkfifo issuer.output
  frostproof-lab issuer --claim workflow_ref=example/widget/.github/workflows/release.yml@refs/tags/v1.3.0 > issuer.output &
  source <(head -n 3 issuer.output)
}

# Runs the step of the guide's workflow file.
after_sign_from_ci_without_a_stored_secret() {
  local step
  step=$(sed -n 's/^ *- run: //p' "$REPOSITORY_DIRECTORY/docs/guides/publisher.md")
  echo "built by the job" > dist/widget-tools-1.3.0.tgz
  FROSTPROOF_DEPLOYMENT=$(jq -r .deployment_id cluster/manifest.json) env -u FROSTPROOF_TOKEN bash -c "$step"
  has_item_count 1 requests --requester widget-ci --state signed
}

before_sign_git_tags_and_rpm_packages() {
  export GIT_CONFIG_NOSYSTEM=1
  git init --quiet
  git config user.name Publisher
  git config user.email publisher@example.com
  git commit --quiet --allow-empty --message "Prepare 1.3.0"
  printf '%s\n' 'Name: widget' 'Version: 1.3.0' 'Release: 1' 'Summary: Widget' 'License: MIT' \
    'BuildArch: noarch' %description %files > widget.spec
  rpmbuild --quiet -bb --define "_tmppath $PWD" widget.spec
  mv ~/rpmbuild/RPMS/noarch/widget-*.rpm widget.rpm
}

after_sign_git_tags_and_rpm_packages() {
  echo "group-0 $(frostproof public-key --group group-0 --format ssh)" > allowed_signers
  git -c gpg.ssh.allowedSignersFile=allowed_signers verify-tag v1.3.0
  rpmkeys --dbpath "$PWD/rpmdb" --import group.asc
  rpmkeys --dbpath "$PWD/rpmdb" --define "_pkgverify_level all" --checksig widget.rpm
}

after_re_sign_a_catalogue() {
  jq 'select(.name == "widget-1.3.0.tgz").envelope' signed.jsonl > successor.dsse.json
  frostproof verify --group group-1 --signature successor.dsse.json dist/widget-1.3.0.tgz
}

has_only_active_members() {
  frostproof groups group-0 --json | jq -e 'all(.members[]; .state == "active")' > /dev/null
}

before_check_a_groups_history() {
  wait_until has_only_active_members
}

before_a_refusal_or_a_long_wait() {
  pause_signers cluster 6
  echo withdrawn > widget-1.3.1.tgz
  frostproof sign --group group-0 --release 1.3.1 widget-1.3.1.tgz &
  sign_process_id=$!
  wait_until has_item_count 1 requests --state pending
}

after_a_refusal_or_a_long_wait() {
  local exit_status=0
  wait "$sign_process_id" || exit_status=$?
  test "$exit_status" = 3
  kill -CONT $paused_process_ids
}

after_a_leaked_token() {
  FROSTPROOF_TOKEN=$ADMIN_TOKEN has_item_count 1 tokens list --revoked
}

# In a second cluster, signer-14 cheats. While five others are paused, each round has to select it.
before_check_an_exclusion() {
  frostproof-lab init --dir lab --groups 1
  echo '[{"node": "signer-14", "behavior": "invalid_share"}]' > behaviors.json
  frostproof-lab arm --dir lab
  frostproof-lab up --dir lab --behaviors behaviors.json > lab.output &
  wait_until grep -qsx ready lab.output
  FROSTPROOF_URL=$(jq -r '.gateway_urls | join(",")' lab/cluster.json)
  FROSTPROOF_TOKEN=$(jq -r .token lab/cluster.json)
  pause_signers lab 5
  frostproof sign --group group-0 provenance.json &
  sign_process_id=$!
  wait_until has_item_count 1 exclusions
  kill -CONT $paused_process_ids
  wait "$sign_process_id"
}
