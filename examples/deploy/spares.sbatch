#!/bin/bash
# sbatch examples/deploy/spares.sbatch python examples/torch/elastic_moe.py --checkpoints FOLDER
# Eight hosts train, and the ninth waits to take the place of one that is lost or drained.
# To add a host later: TIMEWEAVE_SPARE_OF=ID srun --nodes=1 --ntasks-per-node=8 python ...
# Slurm runs this script on the first node, and ends the job if that whole machine goes down.
#SBATCH --nodes=9
#SBATCH --ntasks-per-node=8
#SBATCH --exclusive
#SBATCH --no-kill
set -euo pipefail

export PATH=$PATH:/opt/timeweave/bin
export TIMEWEAVE_DIR=${TIMEWEAVE_DIR:-$HOME/.timeweave}
export TIMEWEAVE_JOB=slurm-$SLURM_JOB_ID
export TIMEWEAVE_SPARES=$((${SPARE_HOSTS:-1} * SLURM_NTASKS_PER_NODE))
export TIMEWEAVE_SILENCE_S=${TIMEWEAVE_SILENCE_S:-2}
TIMEWEAVE_LAUNCH_ID=$(cat /proc/sys/kernel/random/uuid)
export TIMEWEAVE_LAUNCH_ID

# Slurm must leave the other ranks running when a node fails or a rank exits.
srun --distribution=block --no-kill --kill-on-bad-exit=0 --wait=0 "$@"
