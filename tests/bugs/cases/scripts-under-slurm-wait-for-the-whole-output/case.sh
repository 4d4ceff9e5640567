# Class: wrong-answer
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished
# Shows: the table of common/script-table.sh, in a real Slurm. With ALL=1 it has every shell.
# Limit: 600
if [ $$ != 1 ]; then
  needs_root; needs unshare ip sbatch /usr/sbin/{slurmd,slurmctld,munged}
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
mkdir -m 1777 "$dir/mirrors" && mount --bind "$dir/mirrors" /var/tmp || unsure "no mount"
. "$lib/common/slurm.sh"
. "$lib/common/script-table.sh"
start_slurm 2
[ -n "${ALL:-}" ] || shells=(bash zsh)
where=
submit() { id=$(sbatch --parsable --nodes=2 --ntasks-per-node=1 --output="$dir/slurm-%j.out" "$1") || unsure "no job"; }
await_end() {
  within 60 has_left "$id" || bug "the job did not end: $(cat "$dir/slurm-$id.out")"
  cat "$dir/slurm-$id.out"; has_succeeded=$(scontrol show job "$id" | grep -o JobState=COMPLETED)
}
warn() { scancel --signal=USR1 "$id"; }
terminate() { scancel "$id"; }
table 1
holds "each script succeeded only with the whole output"
