# Class: lost-job
# Promise: `all-as-it-was`: what stood in front of the job's output counts.
# Shows: The script is `echo "job $ID on $(hostname)" >run.log; tessellate run -- tool --log run.log`, and the tool only appends there. After a stop
#   the banner is another. The same command is refused, and leaves that alone. It goes on once the first banner is back.
. "$here/turns.sh"
echo "started on node9" >run.log
begin "append run.log one" "meet a" "append run.log two"
at a; stop
echo "started on node10" >run.log
pass a; run; is_refused "run.log in front"
[ "$(cat run.log)" = "started on node10" ] || bug "the refusal left $(xargs <run.log)"
echo "started on node9" >run.log
run; succeeds
grep -q 'going on' "$dir/err" && [ "$(xargs <run.log)" = "started on node9 one two" ] || bug "the log has $(xargs <run.log)"
holds "it was refused, and went on with the first banner"
