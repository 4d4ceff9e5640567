# Class: wrong answer
# Promise: docs/promises.md, `RightAnswer`. The old content is gone for good, so a halt is right.
# Shows: lost-log-loses-what-job-first-changed, when the spare of the undo log is lost too, as it is with a machine that has its own home directory.
# Control: on the user's word, the job goes on rightly if it has changed an older file only before its checkpoint, or has only begun to write to its standard output (part of this case).
# Limit: 60
. "$here/steps.sh"
lose_both() { kill_launcher; rm -rf "$dir"/job/undo-* "$XDG_STATE_HOME"/tessellate; }
mkdir ../elsewhere; echo old >../elsewhere/file
begin 'say one' 'await ../go' 'append ../elsewhere/file new' 'say two' 'await ../end'
said two; lose_both
for time in first second; do
  resume
  [ "$status $(xargs <../elsewhere/file)" = "125 old new" ] || bug "status $status the $time time, and the file has" $(cat ../elsewhere/file)
done
echo old >../elsewhere/file; resume --keep-new-files
[ "$status $(xargs <../elsewhere/file)" = "0 old new" ] || bug "status $status after the remedy"

begin 'say one' 'await ../go' 'append ../elsewhere/file newer' 'say two' 'await ../end'
said two; checkpoint || unsure "no checkpoint"; lose_both; on_word
[ "$status $(xargs <../elsewhere/file)" = "0 old new newer" ] || bug "status $status, though the checkpoint holds the change"

rm -r "$dir"/{job,err,go,end}
script='echo one >&2; until [ -e ../go ]; do :; done; echo result; echo two >&2; until [ -e ../end ]; do :; done'
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- bash -c "$script" >../elsewhere/out 2>"$dir/err" & job=$!
said one; checkpoint || unsure "no checkpoint"
touch ../go; said two; lose_both; touch ../end
"$ts" resume "$dir/job" >>../elsewhere/out 2>"$dir/resumed"; status=$?; refused
"$ts" resume "$dir/job" --keep-new-files >>../elsewhere/out; status=$?
[ "$status $(xargs <../elsewhere/out)" = "0 result" ] || bug "status $status, and standard output has" $(cat ../elsewhere/out)
holds "it halted, and went on when told to"
