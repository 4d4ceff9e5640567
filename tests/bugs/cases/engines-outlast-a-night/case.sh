# Class: lost-job
# Needs: plain use
# Promise: `slurm`, `requeued`, `script-ends`: a job survives a lost node, a requeue and the time limit, however its script is written.
# Shows: In a real Slurm, `make`, and Snakemake with the example and with no option, lose a node, are requeued, lose their own node and are warned.
# Limit: 1200
. "$lib/common/ordeal.sh"
# A `make` that dies with its machine leaves its half-made target, and takes that for whole, whatever made it.
printf 'out:\n\ttessellate run -- skesa >out\n' >Makefile
keeps_first_node=1 ordeal_of make
# Without the recipe's `exec`, see file-that-dash-holds-halts-a-requeued-job.
printf 'out:\n\texec tessellate run -- skesa >draft\n\tmv draft out\n' >Makefile
ordeal_of 'exec make'
snakemake='snakemake --cores 1 --nolock --rerun-incomplete'
ordeal_of "$snakemake --retries 3 -s $top/examples/snakemake/Snakefile"
printf 'rule a:\n  output: "out"\n  shell: "tessellate run -- skesa >out"\n' >Snakefile
ordeal_of "$snakemake"
holds "each went on every time, and gave the whole output"
