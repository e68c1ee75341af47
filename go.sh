. .venv/bin/activate; export PATH=$PATH:/usr/sbin TW_TRACE=$(mktemp -d)
python -m benchmarks.real_bytes "$@" --warm-up-s 0 -v -o $TW_TRACE/o > $TW_TRACE/out 2>&1
python an.py $TW_TRACE brief | tail -c 1650; tail -n 2 $TW_TRACE/out | sed 's/.*apart//'
grep -o '"machine_cpu_s": *[0-9]*' $TW_TRACE/o/*.json | grep -o '[0-9]*$' | xargs echo cpu; rm -rf $TW_TRACE
