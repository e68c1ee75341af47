#!/bin/bash
# sbatch examples/deploy/train.sbatch python train.py
# The agents and controllers already run as services. Slurm's node names are the topology's.
#SBATCH --nodes=16
#SBATCH --ntasks-per-node=8
#SBATCH --exclusive
set -euo pipefail

export TIMEWEAVE_DIR=/etc/timeweave
export TIMEWEAVE_JOB=slurm-$SLURM_JOB_ID

# Optional: plan the main collective ahead, and claim twice the usual share of contended links.
# Without this the job is planned at its first call, with a weight of 1.
workload=$(mktemp -d)
trap 'rm -r "$workload"; timeweave job remove "$TIMEWEAVE_JOB"' EXIT
cat > "$workload/workload.json" <<JSON
{"collective": "all-to-all", "size": "128MiB", "hosts": "$SLURM_JOB_NODELIST"}
JSON
timeweave job submit "$TIMEWEAVE_JOB" "$workload" --weight 2

# timeweave.connect() takes its rank and the job's size from Slurm's variables.
srun --distribution=block "$@"
