# Checks the results of docs/guides/operator.md, which starts its own cluster.

# Asserts that the command after the first argument fails, and that its output contains that argument.
assert_failure() {
  local expected=$1 output
  shift
  if output=$("$@" 2>&1); then return 1; fi
  grep -F "$expected" <<< "$output"
}

# Asserts that the group $1 signs the new file $2. Further arguments go to `frostproof sign`.
assert_new_signature() {
  echo "$2" > "$2"
  frostproof sign --group "$1" "${@:2}"
  frostproof verify --group "$1" "$2"
}

# Succeeds if one request of the group $1 has the subject $2 and the state $3.
has_request() {
  frostproof requests --group "$1" --name "$2" --state "$3" --json | jq -e '.items | length == 1'
}

has_voters() {
  frostproof status --json | jq -e --argjson expected "$1" '.voters | sort == $expected'
}

after_tokens() {
  assert_new_signature left-pad by-token --token "$(cat left-pad-ci.token)"
}

after_rolling_restarts_and_upgrades() {
  assert_new_signature left-pad after-restart
}

after_backup_and_restore() {
  assert_new_signature left-pad after-restore
  has_request left-pad after-restart signed
  assert_failure 401 frostproof tokens list --token "$(cat left-pad-ci.token)"
}

after_replacing_a_dead_gateway() {
  FROSTPROOF_URL=http://127.0.0.1:7002 wait_until has_request left-pad after-restore signed
}

after_a_group_that_is_losing_members() {
  frostproof verify --manifest registry/edition-4/manifest.json --group left-pad left-pad-2.pem
  assert_new_signature left-pad-2 by-successor
  assert_failure retired frostproof sign --group left-pad by-token --format sshsig
}

# Without a coordinator, the request stays pending.
before_a_stolen_token() {
  stop coordinator-0
  echo by-thief > by-thief
  frostproof sign --group left-pad-2 by-thief --token "$(cat left-pad-ci.token)" &
  thief_pid=$!
  wait_until has_request left-pad-2 by-thief pending
}

after_a_stolen_token() {
  has_request left-pad-2 by-thief refused
  if wait $thief_pid; then return 1; fi
  start coordinator coordinator-0
}

after_a_stolen_gateway() {
  wait_until has_voters '["gateway-0", "gateway-1"]'
  assert_new_signature left-pad-2 after-theft
}
