# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: `old-directory`: a job directory that comes back old, or as a copy, halts the job and touches no file. The documents except only a snapshot
#   that lacks 2 s, or one with no witness left.
# Happens: A nightly pipeline uses one --job-dir. Monday's job finishes, and a backup is made. Tuesday's job is stopped half way, with a confirmed checkpoint.
#   The directory is lost, and comes back from the backup. Its seal shows a copy, and the state directory names Tuesday's unfinished job at that path.
#   Both commands should halt. `resume` exits 0 over half an output. The same command starts afresh without a word, appends the first half again, and exits 0.
# Cause: A record that says "finished" is believed with no look at the seal or a witness: crates/launcher/src/resume.rs:123, and `make_way` in
#   crates/launcher/src/earlier.rs:83. Witnesses are looked up by the id in the old record, never by the directory, which `Entry::job_dir` has. Read.
# Fix: Halt if the state directory has an unfinished job with a checkpoint at this path, and the record there is an earlier job's. By reading, a snapshot
#   that holds an earlier job which had failed, or had no checkpoint, passes too.
# Control: CONTROL=1 leaves the directory alone.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
here=$lib/common build halves
command=("$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/halves")
wrong=
for way in resume run; do
  rm -rf "$dir/job" "$dir/backup" "$dir/state/tessellate" monday tuesday; touch "$dir/gate"
  timeout 30 "${command[@]}" monday "$dir/gate" >/dev/null || unsure "the first job failed"
  cp -a "$dir/job" "$dir/backup"; rm "$dir/gate"
  "${command[@]}" tuesday "$dir/gate" >/dev/null & job=$!
  within 20 grep -q first tuesday && checkpoint || unsure "no checkpoint"
  kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
  [ -n "${CONTROL:-}" ] || { rm -r "$dir/job"; cp -a "$dir/backup" "$dir/job"; }
  touch "$dir/gate"
  if [ $way = resume ]; then timeout 40 "$ts" resume "$dir/job"; else timeout 40 "${command[@]}" tuesday "$dir/gate"; fi >/dev/null; status=$?
  [ $status = 0 ] || [ $status = 125 ] || unsure "$way gave $status"
  case "$status $(xargs <tuesday)" in "0 first half second half" | "125 first half") ;; *) wrong+=" $way gives $status with '$(xargs <tuesday)';" ;; esac
done
[ -z "$wrong" ] || bug "from the old directory:$wrong"
holds "each halted or gave the right output"
