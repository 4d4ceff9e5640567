# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished, and its next submission goes on.
# Shows: each batch script of the documents and of examples/, and the Snakefile, in a real Slurm. The time limit's warning stops it, or
#   `scancel` does. It is then refused once, and then finishes. Nextflow is not packaged, and Apptainer is a mock.
# Limit: 600
if [ $$ != 1 ]; then
  needs_root; needs unshare ip sbatch /usr/sbin/{slurmd,slurmctld,munged} snakemake
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
mkdir -m 1777 "$dir/mirrors" && mount --bind "$dir/mirrors" /var/tmp || unsure "no mount"
. "$lib/common/slurm.sh"
build tool
mkdir "$dir"/{bin,scripts}; ln -s "$ts" "$dir/bin/tessellate"; ln -s ../tool "$dir/bin/skesa"; ln -s ../tool "$dir/bin/xz"
printf '#!/bin/sh\nshift 4; exec "$@"\n' >"$dir/bin/apptainer"; chmod +x "$dir/bin/apptainer"
export PATH=$dir/bin:$PATH XDG_CACHE_HOME=$dir/cache
top=$lib/../..
awk -v to="$dir/scripts" '/^#!/ { file = to "/document-" ++count } /^```/ { file = "" } file { print >file }' "$top/README.md" "$top"/docs/*.md
# Both nodes are one machine, so their own disks cannot hold two copies.
sed -i 's| --store /scratch||' "$dir"/scripts/*
for name in slurm apptainer; do cp "$top/examples/$name/assemble.sbatch" "$dir/scripts/$name"; done
printf '#!/bin/sh\nsnakemake --cores 1 --nolock --rerun-incomplete -s %s\n' "$top/examples/snakemake/Snakefile" >"$dir/scripts/snakemake"
start_slurm 2

submit() {
  id=$(sbatch --parsable --nodes=2 --mem=0 --no-requeue --output="$dir/slurm-%j.out" "$script" "${arguments[@]}") || unsure "no job"
}
has_completed() {
  within 90 has_left "$id" || bug "$script: the job did not end: $(cat "$dir/slurm-$id.out")"
  cat "$dir/slurm-$id.out"; scontrol show job "$id" | grep -q JobState=COMPLETED
}
for script in "$dir"/scripts/*; do
  for ending in --signal=USR1 --state=RUNNING; do
    # An engine that has been cancelled does not wait for the last checkpoint.
    [[ $script = *snakemake && $ending != *USR1 ]] && continue
    echo "== $script $ending"
    arguments=(r_1.fq r_2.fq contigs.fa); [[ $script != *apptainer ]] || arguments=(skesa.sif "${arguments[@]}")
    rm -rf ./* .snakemake "$dir"/{go,waiting}; mkdir reads; touch reads/a_{1,2}.fq; ln -s ../tool assembler
    submit; within 60 test -d ../waiting || unsure "$script did not run: $(cat "$dir/slurm-$id.out")"
    scancel $ending "$id"
    ! has_completed || bug "$script succeeded past a stop"
    SETTING=other submit
    ! has_completed || bug "$script succeeded past a refusal"
    touch ../go; submit
    has_completed && grep -qs 'going on' "$dir/slurm-$id.out" logs/a.log || bug "$script did not go on"
    [ "$(cat contigs.fa contigs/a.fa slurm.xz 2>/dev/null)" = "$(seq 60)" ] || bug "$script gave another output"
  done
done
holds "each script succeeded only with the whole output"
