#!/bin/bash
# Usage: run.sh BIN_DIR OUTPUT_DIR [MTU]. Needs root, and ./relay. OUTPUT_DIR must not exist.
lab=$1/frostproof-lab; output=$2; mtu=${3:-60000}; holders=(); labs=(); mkdir "$output" || exit
export FROSTPROOF_DISABLE_AVX512=1
trap 'kill ${labs[@]}; wait ${labs[@]}; kill $relay ${holders[@]}' EXIT
run_in_site() { nsenter -n -t "${holders[$1]}" "${@:2}"; }
for site in 0 1 2 3 4; do unshare -n sleep 300 & holders+=($!); done; sleep 0.3
"$(dirname "$0")/relay" "${holders[@]}" & relay=$!; sleep 0.3
printf '192.0.2.1 gateway\n192.0.2.5 coordinator signer\n192.0.2.2 signer\n192.0.2.3 signer\n' > "$output/hosts"
for site in 0 1 2 3 4; do
  host=192.0.2.$((site + 1))
  run_in_site $site sh -e -c "ip link set lo up; ip address add $host/24 dev tun0; ip link set tun0 mtu $mtu txqueuelen 10000 up" || exit
  $lab init --dir "$output/$site" --groups 400 --signers 300 --coordinators 4 --gateways 3 --seed 1 --hosts "$output/hosts" --host $host > /dev/null || exit
  [ $site = 3 ] && continue
  nsenter -n -t "${holders[$site]}" $lab up --dir "$output/$site" --host $host --record > "$output/up-$site.log" 2>&1 & labs+=($!)
done
sleep 12
run_in_site 3 $lab load --dir "$output/3" --rate 100 --duration-s 7 --release-size 500 --release-interval-s 1 --timeout-s 15
run_in_site 4 ss -tin dst 192.0.2.2 > "$output/sockets.log"
