#!/bin/bash
# The whole check before a release, for an idle machine of 32 cores. It takes 25 minutes.
#
#     tests/promises/last_check.sh FOLDER FIRST_SEED [small|large|tiers]
#
# Seven small clusters run side by side, each on cores of its own. Then 256 hosts run alone, and
# then 64 on three tiers, if five minutes are left.
set -u
out=$1 first_seed=$2 parts=${3:-small large tiers} status=0
mkdir -p "$out"

# One run: its number, its cores, the seconds after which it is stopped, and its options.
record() {
    local seed=$((first_seed + $1)) cores=$2 stop_s=$3 code
    shift 3
    echo "--seed $seed $*" >"$out/$seed.log"
    timeout "$stop_s" taskset -c "$cores" \
        python -m tests.promises run "$out/$seed" --seed "$seed" "$@" >>"$out/$seed.log" 2>&1
    code=$?
    rm -rf "$out/$seed/state/testbed/disks" "$out/$seed/state/cache"
    echo "seed $seed, exit code $code: $(tail -n 1 "$out/$seed.log")"
    return "$code"
}

if [[ $parts == *small* ]]; then
    small=(--hosts 8 --faults 100 --limit-s 520 --slowdown 500)
    tiers=(--pods --ecmp) five=(--controllers 5 --tls) tokens=(--experts --in-flight --priorities)
    pids=()
    start() {
        record "$1" "$2" 700 "${small[@]}" "${@:3}" &
        pids+=($!)
    }
    start 1 0-3 "${tiers[@]}" --fabric --packing --messages --subgroups
    start 2 4-8 "${tiers[@]}" "${five[@]}" --fabric --spare --packing --silence-s 2
    start 3 9-13 "${tiers[@]}" "${five[@]}" --fabric "${tokens[@]}" --torch --packing --silence-s 4
    start 4 14-17 "${tiers[@]}" "${five[@]}" --processes --skip 17 --subgroups --messages
    start 5 18-23 "${tiers[@]}" "${five[@]}" --skip 16 --torch --packing --messages
    start 6 24-28 --restarts --siblings "${tokens[@]}" --ecmp --burst 60
    start 7 29-31 "${five[@]}" --directed --messages --faults 35
    for pid in "${pids[@]}"; do
        wait "$pid" || status=1
    done
fi
if [[ $parts == *large* ]]; then
    record 8 0-31 $((1490 - SECONDS)) --hosts 256 --large --faults 20 --limit-s 600 \
        --controllers 5 --tls --full-hosts 4 --slowdown 1000 || status=1
fi
if [[ $parts == *tiers* ]] && ((SECONDS < 1190)); then
    record 9 0-31 $((1490 - SECONDS)) --hosts 64 --faults 10 --limit-s $((1280 - SECONDS)) --fabric \
        --pods --ecmp --controllers 5 --tls --full-hosts 2 --slowdown 500 || status=1
fi
exit "$status"
