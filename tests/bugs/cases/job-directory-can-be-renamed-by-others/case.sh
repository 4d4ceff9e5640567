# Class: security
# Promise: docs/security.md: another user on the launching machine is not trusted
# Shows: a job's directory is in one that others can write, and that is not sticky: one open to all, or a project's. Another user renames it, and a
#   confirmed checkpoint is gone. The same goes for a `--store`. What they put in its place is not used (`planted-undo-directory-is-used`).
# Cause: on Linux, a directory's writers may rename what is in it, as they may the job's output.
# Tried: only a refusal could prevent it. That turned away every job on a container's volume of mode 777, whose user cannot change that, and would turn away
#   every job in a project's directory. `run` now only warns, where anyone can do it.
# Limit: 90
needs_root; needs setpriv
chmod 755 "$dir"; cp "$ts" "$dir/"; ts=$dir/$(basename "$ts")
as() { setpriv --reuid "$1" --regid "$1" --groups 61000 env XDG_STATE_HOME="$dir/home/state" "${@:2}"; }
install -d -m 700 -o 61001 "$dir/home"; install -d -m 777 "$dir/open"; install -d -m 2775 -g 61000 "$dir/project"; cd "$dir/home"
taken=
for place in open project; do
  as 61001 "$ts" run --nodes 2 --job-dir "$dir/$place/job" -- /bin/sleep 60 & job=$!
  within 30 eval 'gone $job || as 61001 "$ts" checkpoint "$dir/$place/job"' || unsure "no checkpoint"
  ends 0 $job && [ $status = 125 ] && continue
  as 61002 mv "$dir/$place/job" "$dir/$place/taken" && taken+=" $place"
done
[ -z "$taken" ] || bug "another user took the job's checkpoint away in:$taken"
holds "it could not be renamed"
