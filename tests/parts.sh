# Runs the parts of a test run at once, and keeps nearly half of the cores for those that measure time.
# `./run test` and `.ci/run` source this. The reasons and the figures are in journal/ci.md.
#
#   in_front NAME COMMAND...       on every core, with its output shown as it comes
#   beside NAME COMMAND...         on the other cores; in front, if there are few
#   in_spare_time NAME COMMAND...  on those too; at a low priority, if there are few
#   on_idle_cores NAME COMMAND...  in front, once all the others have ended
#   finish                         waits, shows the output, and ends with each part's failures

cores=$(nproc)
shared=$("${PYTHON:-python3}" -c 'import os
cores = sorted(os.sched_getaffinity(0))
print(*cores[(len(cores) * 7 + 8) // 16 :], sep=",")')
logs=$(mktemp -d)
names=()
declare -A running=() statuses=()

# A test whose threads hang outlives its timeout. This ends the run with their stacks instead.
# pytest-xdist would otherwise start another worker, and run that test again.
pytest_options=(-q --max-worker-restart 0 -o faulthandler_timeout=660 -o faulthandler_exit_on_timeout=1)

# One of pytest's workers for so many cores. For a single one, pytest needs no further process.
workers() { echo $((cores < 2 * $1 ? 0 : cores / $1)); }

in_front() {
    names+=("$1")
    echo "== $1"
    "${@:2}" 2>&1 | tee "$logs/$1" && statuses[$1]=0 || statuses[$1]=$?
}

# Linux shares the processors among sessions first, so a priority must be a whole session's.
in_session() {
    names+=("$2")
    setsid taskset -c "$shared" nice -n "$1" \
        bash -c '[[ ! -w /proc/self/autogroup ]] || echo $0 >/proc/self/autogroup; "$@"' \
        "$1" "${@:3}" >"$logs/$2" 2>&1 &
    running[$2]=$!
}

beside() { if ((cores < 16)); then in_front "$@"; else in_session 0 "$@"; fi; }

# A large session already gives way to small ones. A lower priority still would starve it.
in_spare_time() { in_session $((cores < 16 ? 10 : 0)) "$@"; }

lines_of() { grep -aE "$2" "$logs/$1" | awk '!seen[$0]++' || true; }

collect() {
    local name
    for name in "${!running[@]}"; do
        wait "${running[$name]}" && statuses[$name]=0 || statuses[$name]=$?
        unset "running[$name]"
        echo "== $name"
        cat "$logs/$name"
    done
}

on_idle_cores() {
    collect
    in_front "$@"
}

finish() {
    local name failed=0
    collect
    echo "== Summary, after $SECONDS s"
    for name in "${names[@]}"; do
        if ((statuses[$name] == 0)); then
            echo "$name passed"
        else
            echo "$name FAILED, with status ${statuses[$name]}"
            failed=1
            lines_of "$name" '^(FAILED|ERROR) |^\S+ FAILED, |^src/\S+ error: '
        fi
    done
    for name in "${names[@]}"; do lines_of "$name" '^[0-9]+ [a-z]+.* in [0-9.]+s( \(.*\))?$'; done
    return $failed
}

# Ctrl-C does not reach another session.
stop_parts() {
    local leader
    for leader in "${running[@]}"; do kill -- "-$leader" 2>/dev/null || true; done
    rm -rf "$logs"
}
trap stop_parts EXIT
