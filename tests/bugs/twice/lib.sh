# begin STEP...: starts steps.c with these and ${arguments[@]}, and returns once it has taken them.
begin() {
  rm -rf "$dir"/{job,gate,err}
  export STEPS=$(printf '%s\n' "$@" "wait $dir/gate")
  command=("$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/steps" "${arguments[@]}")
  "${command[@]}" >out 2>"$dir/err" & job=$!
  within 20 grep -q waiting "$dir/err" || unsure "the job did not start"
}
# A stop takes no checkpoint just after a child has ended, so one is asked for first.
stop() { within 20 checkpoint && kill -TERM $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"; }
# Gives the same command again, and sets $outcome to its status and answer.
again() { touch "$dir/gate"; "${command[@]}" >out; outcome=$?:$(cat out); }
here=$lib/twice build steps
