# Class: lost-job
# Promise: `all-as-it-was`: what stood in front of the job's output counts, and `resume` goes on.
# Shows: The script is `date >log; tessellate run -- tool`. The tool's first line in the log comes after its checkpoint, and the launcher is killed.
#   With another banner of the same length the same command is refused. What the refusal names goes on, with the first banner.
. "$here/turns.sh"
echo Monday >log
begin "meet 0" "append log one" "meet a" "append log two"
save_at 0; pass 0; at a; kill_launcher
echo Friday >log
pass a; run; is_refused log
[ "$(cat log)" = Friday ] || bug "the refusal left $(xargs <log)"
resume --keep-new-files; succeeds
[ "$(xargs <log)" = "Monday one two" ] || bug "the log has $(xargs <log)"
holds "it was refused, and resume went on"
