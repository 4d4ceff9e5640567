# Class: lost-job
# Needs: plain use
# Promise: `slurm`, `requeued`, `script-ends`: a job survives a lost node, a requeue and the time limit, however its script is written.
# Shows: In a real Slurm, scripts without `exec`, with and without `set -e`, and with a pipeline, lose a node, are requeued, lose their own node and are warned.
# Limit: 1200
. "$lib/common/ordeal.sh"
ordeal_of 'set -e; exec tessellate run --requeue -- skesa >out'
ordeal_of 'tessellate run --requeue -- skesa >draft; mv draft out'
ordeal_of 'set -e; trap : TERM; tessellate run -- skesa >draft; mv draft out'
ordeal_of 'tessellate run --requeue -- skesa | gzip >out.gz; gunzip out.gz'
holds "each went on every time, and gave the whole output"
