#!/bin/bash
# Usage: run.sh BIN_DIR OUTPUT_DIR [MTU]. Needs root, and ./relay from `cc -O2 -o relay relay.c`.
# Prints the latencies of new clients' releases while region 1 is cut off. OUTPUT_DIR must not exist.
lab=$1/frostproof-lab; output=$2; mtu=${3:-60000}; holders=(); labs=(); mkdir "$output" || exit
trap 'kill ${labs[@]}; wait ${labs[@]}; kill $relay ${holders[@]}' EXIT
run_in_site() { nsenter -n -t "${holders[$1]}" "${@:2}"; }
for site in 0 1 2 3 4; do unshare -n sleep 300 & holders+=($!); done; sleep 0.3
"$(dirname "$0")/relay" "${holders[@]}" & relay=$!; sleep 0.3
printf '192.0.2.%s gateway coordinator\n' 1 2 3 > "$output/hosts"; echo '192.0.2.4 signer' >> "$output/hosts"
for site in 0 1 2 3 4; do
  host=192.0.2.$((site + 1))
  run_in_site $site sh -e -c "ip link set lo up; ip address add $host/24 dev tun0; ip link set tun0 mtu $mtu txqueuelen 10000 up" || exit
  $lab init --dir "$output/$site" --groups 100 --signers 15 --coordinators 6 --gateways 5 --seed 1 --hosts "$output/hosts" --host $host > /dev/null || exit
  [ $site = 4 ] && continue
  nsenter -n -t "${holders[$site]}" $lab up --dir "$output/$site" --host $host > "$output/up-$site.log" 2>&1 & labs+=($!)
done
sleep 4
run_load() {
  echo "== $1"
  run_in_site 4 $lab load --dir "$output/4" --rate 300 --duration-s 12 --release-size 500 --release-interval-s 4 \
    --history "$output/$1.jsonl" --timeout-s 15 --fresh-client-fraction 0.02 2>&1 | grep -Ei '^(latency|releases|error)'
}
kill -USR1 $relay; sleep 3
(for _ in {1..60}; do date +%s.%N; run_in_site 0 ss -tin dst 192.0.2.5; run_in_site 4 ss -tin dst 192.0.2.1; sleep 0.2; done) > "$output/sockets.log" &
run_load defaults
cp "$output/4/cluster.json" "$output/cluster.json"
python3 -c 'import json, sys; cluster = json.load(sys.stdin); urls = cluster["gateway_urls"]; urls.insert(0, urls.pop(2)); print(json.dumps(cluster))' \
  < "$output/cluster.json" > "$output/4/cluster.json"
run_load nearest-url-first
cp "$output/cluster.json" "$output/4/cluster.json"
for site in 0 1 2 4; do run_in_site $site sysctl -qw net.ipv4.tcp_rmem='4096 4194304 33554432'; done
run_load large-receive-buffers
