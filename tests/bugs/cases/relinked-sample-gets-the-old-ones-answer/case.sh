# Class: wrong-answer
# Needs: plain use
# Promise: `changed-input`: no job goes on with other input, judged by its bytes and by where links lead.
# Happens: A script stages its sample by `ln -sf`. The program rewrites that name as `sed -i` does, and is stopped. The script is
#   given again for another sample. It should be refused, as it is with `cp`. It gives 0 and the first sample's answer.
#   So it is if the program renames the link, or has `gzip -f`, `mv` or `rm` take it, or removes it after its checkpoint.
# Cause: Only regular files count as restaged: restore/restaged.rs:40 and restore/inputs.rs:167 pass whatever `regular(name)` does not
#   find, which follows no link, and `Moved` has only `Entry::File`. What was read is noted under the target, which has not changed. Read only.
# Fix: Note where each link led when the job removes, moves or replaces it, and hold a new link at that name to it.
# Control: The script stages by `cp`.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/turns.sh"
echo 11 >../first; echo 22 >../second
stage() { if [ -z "${CONTROL:-}" ]; then ln -sf "../$1" sample; else cp "../$1" sample; fi; }
stage first
begin "load sample" "store draft w" "mv draft sample" "meet a" "load sample" print
at a; stop
pass a; stage second; run; finish
[ "$(cat "$dir/out")" = 22 ] || bug "status 0 with $(cat "$dir/out"), where Linux gives 22"
holds "the native answer"
