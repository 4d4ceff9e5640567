#!/bin/bash
#SBATCH --nodes=4 --exclusive --mem=0 --time=08:00:00
# A lost node does not end the job. Ten minutes before the time limit, it takes a checkpoint and stops.
#SBATCH --no-kill --signal=USR1@600
#SBATCH --requeue --open-mode=append --output=nightly-%j.log

exec tessellate run --requeue --afresh-if-changed --stop-if-stuck 1h \
  --binary hifiasm --binary minimap2 --binary racon \
  -- make --no-print-directory -f steps.mk READS="$1"
