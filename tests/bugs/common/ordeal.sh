# Takes a batch script through all that a night can bring, in a real Slurm. Its run must stay one job, and give the whole output.
. "$lib/common/allocation.sh"; needs make snakemake; build tool
mkdir "$dir/bin"; ln -s "$ts" "$dir/bin/tessellate"; ln -s ../tool "$dir/bin/skesa"; ln -s ../tool "$dir/bin/xz"
printf '#!/bin/sh\nshift 4; exec "$@"\n' >"$dir/bin/apptainer"; chmod +x "$dir/bin/apptainer"
export PATH=$dir/bin:$PATH XDG_CACHE_HOME=$dir/cache
top=$lib/../..

job_dir() { if [ -d job ]; then echo job; else echo .tessellate/*-*; fi; }
status() { "$ts" status "$(job_dir)" --json | python3 -c "import json,sys; s=json.load(sys.stdin); print($1)"; }
of_job() { scontrol show job "$id" | sed -n "s/.* $1=\([^ ]*\).*/\1/p"; }
fail() { cat "$dir/said" logs/*; sinfo -N -o "%N %T %E"; grep slurmctld "$dir/slurm.log" | tail -n 20; bug "$name $*: the job is $(of_job JobState)"; }
submit() {
  id=$(sbatch --parsable --nodes=3 --mem=0 --no-kill --requeue --open-mode=append --output="$dir/said" "$script" "${arguments[@]}") || unsure "no job"
}
is_in_new_epoch() { [ "$(status "s['epoch'] > $epoch and s['state'] == 'running'")" = True ] && "$ts" checkpoint "$(job_dir)"; }
# After a job with --exclusive has lost a node, Slurm 22.05 may take idle nodes for busy until it counts them again.
has_nodes() { [ "$(of_job Reason)" != Resources ] || { scontrol reconfigure; sleep 3; false; }; }
# goes_on WHEN
goes_on() {
  within 180 eval 'has_left $id || { has_nodes && is_in_new_epoch; }' && ! has_left "$id" || fail "did not go on $1"
  [ "$(status "s['job']")" = "${first:=$(status "s['job']")}" ] || fail "started afresh $1"
  epoch=$(status "s['epoch']"); echo "$name runs $1, at $SECONDS s"
}
# A machine takes its orphans with it, such as the agent of --container.
lose_all_of() {
  local all
  mapfile -t all < <(grep -lzx "SLURMD_NODENAME=$1" /proc/[0-9]*/environ 2>/dev/null | cut -d/ -f3)
  kill -STOP "${all[@]}"; lose "$1"; kill -KILL "${all[@]}" 2>/dev/null
}
bring_back() {
  rm -rf "$dir"/{var,local}-$1; slurmd -D -N "$1" >>"$dir/slurm.log" 2>&1 &
  within 60 eval "scontrol update NodeName=$1 State=RESUME; sinfo -h -n $1 -o %T | grep -qx idle" || unsure "$1 did not come back"
}

# ordeal NAME SCRIPT [ARGUMENT...]. With $keeps_first_node, the script's own node is not lost.
ordeal() {
  name=$1 script=$2 arguments=("${@:3}") epoch=-1 first=
  local node
  rm -rf job stats.json out* draft contigs* slurm.xz logs reads .snakemake .tessellate "$dir"/{go,waiting,said}
  mkdir reads; touch reads/a_{1,2}.fq; ln -sf ../tool assembler
  submit; within 120 test -d ../waiting || unsure "$name did not run: $(cat "$dir/said")"
  goes_on "at first"

  node=$(scontrol show hostnames "$(of_job NodeList)" | tail -n 1)
  lose_all_of "$node"; goes_on "after a lost node"
  scontrol requeue "$id"; bring_back "$node"; goes_on "after a requeue"
  if [ -z "${keeps_first_node:-}" ]; then
    node=$(of_job BatchHost)
    lose_all_of "$node"; goes_on "after the loss of its own node"; bring_back "$node"
  fi

  scancel --signal=USR1 "$id"
  if ! grep -q 'run --requeue' "$script"; then
    within 120 has_left "$id" && [ "$(of_job JobState)" != COMPLETED ] || fail "did not fail at the warning"
    submit
  fi
  goes_on "after the warning"

  touch ../go; within 120 has_left "$id" && [ "$(of_job JobState)" = COMPLETED ] || fail "did not complete"
  [ "$(cat out contigs.fa contigs/a.fa slurm.xz 2>/dev/null)" = "$(seq 60)" ] || fail "gave another output"
}

# ordeal_of TEXT
ordeal_of() { printf '#!/bin/bash\n%s\n' "$1" >"$dir/batch"; ordeal "\`$1\`" "$dir/batch"; }
