# The functions that each guide's setup file can call. See ../test_guides.py.

trap 'echo "exit status $? from: $BASH_COMMAND" >&2' ERR

run_hook() {
  if declare -F "$1" > /dev/null; then "$1"; fi
}

# Repeats the command "$@" until it succeeds.
wait_until() {
  local deadline=$((SECONDS + 300))
  until "$@"; do
    if ((SECONDS > deadline)); then
      echo "timeout in: wait_until $*" >&2
      return 1
    fi
    sleep 0.1
  done
}

# Starts `frostproof dev "$@"` in ./cluster, and exports its URLs and its admin token.
start_cluster() {
  mkfifo cluster.output
  frostproof dev --dir cluster "$@" > cluster.output &
  source <(sed -n '/^ *export /p; /^ready$/q' cluster.output)
  test -n "$FROSTPROOF_TOKEN"
}

# Runs the named sections of docs/guides/operator.md, such as starting_a_cluster and adding_a_publisher.
run_setup_sections() {
  local section
  for section; do source "$SETUP_PAGE_DIRECTORY/$section"; done
}
