# Class: wrong answer
# Promise: docs/promises.md, `RightAnswer`. The old content is gone for good, so a halt is right.
# Shows: lost-log-and-home-lose-what-job-first-changed, when no store answers at the moment of the change. `resume` warns, and makes the change twice.
#   So it does if those that heard are lost too.
here=$here/../lost-log-and-home-lose-what-job-first-changed; . "$here/steps.sh"
mkdir ../elsewhere; echo old >../elsewhere/file
start_daemons 2
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1000h -- \
  "$dir/steps" 'say one' 'await ../go' 'append ../elsewhere/file new' 'say two' 'await ../end' >/dev/null 2>"$dir/err" & job=$!
said one; checkpoint || unsure "no checkpoint"
kill -STOP "${daemons[@]}"; touch ../go; said two
kill_launcher; kill -9 "${daemons[@]}"; wait "${daemons[@]}"
rm -rf "$dir"/job/undo-* "$XDG_STATE_HOME"/tessellate
start_daemon 0; start_daemon 1
resume
[ "$status $(xargs <../elsewhere/file)" = "125 old new" ] || bug "status $status, and the file has" $(cat ../elsewhere/file)
holds "it halted"
