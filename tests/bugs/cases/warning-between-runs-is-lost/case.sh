# Class: lost-job
# Needs: plain use
# Promise: `slurm`: a job survives the time limit. docs/launching.md: the warning holds for the rest of the allocation.
# Happens: In a real Slurm the warning comes during a script's native step, with or without --binary, and the next run starts as usual.
#   Or it stops a run, and Snakemake tries again at once. Either run is still going at the limit, and nothing requeues the job.
# Control: The last script has --stop-on TERM, so the warning means nothing to it.
# Limit: 600
if [ $$ != 1 ]; then
  needs_root; needs unshare ip sbatch /usr/sbin/{slurmd,slurmctld,munged} snakemake
  exec unshare --net --pid --fork --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
fi
mkdir -m 1777 "$dir/mirrors" && mount --bind "$dir/mirrors" /var/tmp || unsure "no mount"
. "$lib/common/slurm.sh"; build tool
mkdir "$dir/bin"; ln -s "$ts" "$dir/bin/tessellate"; export PATH=$dir/bin:$PATH XDG_CACHE_HOME=$dir/cache TESSELLATE_REQUEUE=true
start_slurm 2
state() { scontrol show job "$id" | sed -n 's/.*JobState=\([A-Z]*\).*/\1/p'; }
submit() { id=$(sbatch --parsable --nodes=2 --ntasks-per-node=1 --open-mode=append --output="$dir/said" "$dir/script") || unsure "no job"; }
begin() {
  echo "== $1"; rm -rf out .tessellate "$dir"/{go,waiting,sorting,warned,said}
  printf '#!/bin/bash\n%s\n' "$1" >"$dir/script"; submit
  within 90 test -d "../$2" || unsure "it did not run: $(cat "$dir/said")"
  # A release that has none still gets its warning.
  within 20 pgrep -f '^[^ ]*tessellate[^ ]* lookout [0-9]'
}
# Slurm passes a signal on in its own time.
is_heard() { ! grep -q '^ShdPnd:.0*$' "/proc/$(pgrep -f '^[^ ]*tessellate[^ ]* lookout [0-9]')/status"; }
warn() { scancel --signal=USR1 "$id"; within 20 is_heard; touch ../warned; }
finish() {
  within 90 has_left "$id"; cat "$dir/said"
  [ "$(state)" = COMPLETED ] && seq 60 | cmp - out || bug "the job is $(state), and lacks the whole output"
}
native='mkdir ../sorting; until [ -e ../warned ]; do sleep .1; done'

for text in "exec tessellate run --binary tool -- bash -c '$native; ../tool >out'" \
  "tessellate run -- true; $native; tessellate run -- ../tool >out"; do
  begin "$text" sorting; warn
  within 90 eval '[ -d ../waiting ] || grep -q "Slurm has warned" "$dir/said"'
  [ ! -d ../waiting ] || bug "a run began after the warning: $text"
  within 60 eval 'scontrol show job $id | grep -q Restarts=1' || bug "the job is $(state), and was not requeued: $text"
  touch ../go; finish
done

unset TESSELLATE_REQUEUE
printf 'rule a:\n  output: "out"\n  shell: "tessellate run --script-checks-status -- ../tool >out"\n' >Snakefile
begin 'snakemake --cores 1 --retries 2' waiting; scancel --signal=USR1 "$id"
within 90 eval 'has_left $id || grep -q "going on" "$dir/said"'
has_left "$id" && [ "$(state)" != COMPLETED ] || bug "Snakemake's retry began after the warning"
touch ../go; submit; finish
grep -q 'going on' "$dir/said" || bug "the next submission started afresh"

begin "tessellate run -- true; $native; tessellate run --stop-on TERM -- ../tool >out" sorting; touch ../go; warn; finish
holds "no run began after the warning, and the next allocation finished each"
