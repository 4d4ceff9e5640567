# Class: security
# Promise: docs/security.md: another user on the launching machine is not trusted
# Shows: a job's directory is accepted in one that others can write, and that is not sticky. Another user renames it, and a confirmed
#   checkpoint is gone. What they put in its place is not used (`planted-undo-directory-is-used`).
#   The same is true below another user's directory in /tmp, when a user namespace makes that look like root's.
# Cause: `sys/src/ours.rs` lets the way to a job lead through a project's directory, whose writers it cannot tell from strangers.
# Tried: nothing can keep a directory's writers from renaming what is in it, and a refusal would break `undo-link-leads-walkers-to-the-root`,
#   whose job lies in just such a place, and every job in a project's directory. So no fix is possible for the renaming itself.
#   The undo directory is held by descriptor. The fence's paths climb from it to the root, so whoever can also move it deeper sends them
#   astray until the next check. Only a link to `/` would avoid the climb, and that is the bug of that other case.
# Limit: 90
needs_root; needs setpriv
chmod 755 "$dir"; cp "$ts" "$dir/"; ts=$dir/$(basename "$ts")
as() { setpriv --reuid "$1" --regid "$1" --clear-groups env XDG_STATE_HOME="$dir/home/state" "${@:2}"; }
install -d -m 700 -o 61001 "$dir/home"; install -d -m 777 "$dir/open"; cd "$dir/home"
as 61001 "$ts" run --nodes 2 --job-dir "$dir/open/job" -- /bin/sleep 60 & job=$!
within 30 eval 'gone $job || as 61001 "$ts" checkpoint "$dir/open/job"' || unsure "no checkpoint"
ends 0 $job && [ $status = 125 ] && holds "the place was refused"
as 61002 mv "$dir/open/job" "$dir/open/taken" && bug "another user took the job's checkpoint away"
holds "it could not be renamed"
