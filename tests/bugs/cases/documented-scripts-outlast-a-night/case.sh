# Class: lost-job
# Needs: plain use
# Promise: `slurm`, `requeued`, `script-ends`: a job survives a lost node, a requeue and the time limit, however its script is written.
# Shows: In a real Slurm, each batch script of the documents and of examples/ loses a node, is requeued, loses its own node and is warned. Apptainer is a mock.
# Limit: 1200
. "$lib/common/ordeal.sh"
mkdir "$dir/scripts"
awk -v to="$dir/scripts" '/^#!/ { file = to "/document-" ++count } /^```/ { file = "" } file { print >file }' "$top/README.md" "$top"/docs/*.md
sed -i "s| --store /scratch| --store $dir/local/store|" "$dir"/scripts/*
for it in "$dir"/scripts/*; do ordeal "${it##*/}" "$it"; done
ordeal "the example" "$top/examples/slurm/assemble.sbatch" r_1.fq r_2.fq contigs.fa
ordeal "Apptainer's example" "$top/examples/apptainer/assemble.sbatch" skesa.sif r_1.fq r_2.fq contigs.fa
holds "each went on every time, and gave the whole output"
