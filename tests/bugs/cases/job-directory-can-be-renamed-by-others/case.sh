# Class: security
# Promise: docs/security.md: another user on the launching machine is not trusted
# Shows: a job's directory is accepted in one that anyone can write, and that is not sticky. Another user renames it, and a confirmed
#   checkpoint is gone. What they put in its place is not used (`planted-undo-directory-is-used`).
# Control: with the sticky bit, or where no other user can get, the job runs (part of this case).
# Limit: 90
needs_root; needs setpriv
chmod 755 "$dir"; cp "$ts" "$dir/"; ts=$dir/$(basename "$ts")
as() { setpriv --reuid "$1" --regid "$1" --clear-groups env XDG_STATE_HOME="$dir/home/state" "${@:2}"; }
install -d -m 700 -o 61001 "$dir/home"; install -d -m 777 "$dir/open"; cd "$dir/home"
install -d -m 777 -o 61001 "$dir/open/below" unreachable; install -d -m 1777 "$dir/sticky"; chmod 700 "$dir/open/below"; ln -s "$dir/open" link
try() { as 61001 timeout 30 "$ts" run --nodes 2 --job-dir "$1" -- /bin/true; }
try "$dir/sticky/job" && try unreachable/job || bug "a safe place was refused"
for place in "$dir/open/below/a/b" link/other; do
  try "$place"; [ $? = 125 ] && [ "$(find "$dir/open" -mindepth 1 | wc -l)" = 1 ] || bug "$place was used"
done
as 61001 "$ts" run --nodes 2 --job-dir "$dir/open/job" -- /bin/sleep 60 & job=$!
within 30 eval 'gone $job || as 61001 "$ts" checkpoint "$dir/open/job"' || unsure "no checkpoint"
ends 0 $job && [ $status = 125 ] && holds "the place was refused"
as 61002 mv "$dir/open/job" "$dir/open/taken" && bug "another user took the job's checkpoint away"
holds "it could not be renamed"
