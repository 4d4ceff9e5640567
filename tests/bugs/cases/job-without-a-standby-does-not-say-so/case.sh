# Class: broken-promise
# Promise: docs/unattended.md: a job outlives the machine that launched it, by default.
# Happens: the job's directory, or its output, is on the launching machine's own disk, so no node could take over. The job should say so at its start.
#   Its user finds out only after that machine is lost. If just the first node falls short, there is nothing to say.
# Cause: a deputy is first started when the launcher is lost.
# Limit: 200
. "$lib/common/machines.sh"; build later; standing 2
# A node on the launcher's own machine is of no use.
serve 9; where[1]=10.9.0.10,${where[1]}
warning="no node will be able to take the job over"
run() { on 9 sh -c 'exec "$@" >"$0"' "$2" "$ts" run "${where[@]}" --job-dir "$1" -- "$dir/later" true 2>"$dir/err"; }
expect() {
  rm -f go "$dir/err"; run "$2" "$3" & job=$!
  within 30 grep -q "$warning: on 10.9.0.1[^0].*$1" "$dir/err" || bug "it did not say that $1: $(cat "$dir/err")"
  cat "$dir/err"; touch go; wait $job || bug "the job failed"
}
expect "$dir/local/job is not shared" "$dir/local/job" out
expect "nothing shows that $dir/local/out" "$job_dir" "$dir/local/out"
mkdir "$dir/jobs"; on 0 mount -t tmpfs own "$dir/jobs" || unsure "cannot mount"
run "$dir/jobs/job" out && ! grep "$warning" "$dir/err" || bug "the second node would do: $(cat "$dir/err")"
holds "it warned only when no node would do"
