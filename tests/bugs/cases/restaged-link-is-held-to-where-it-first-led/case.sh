# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `changed-input`: no job goes on with other input, judged by where links lead too.
# Happens: As `relinked-sample-gets-the-old-ones-answer`, for each way in which a job can take a link, before its checkpoint or after it.
# Control: A link to the same sample must go on, and so must a job whose link is not staged again.
. "$here/turns.sh"
options=--rerun-children
echo 11 >../first; echo 22 >../second
attempt() { run; ends 40 $job || unsure "the job did not end"; }
trial() { # When, what the script stages, and the steps.
  rm -rf ./* ../signs/* ../{job,err}; ln -s ../first sample
  begin "meet a" "${@:3}" "meet b" print
  if [ $1 = after ]; then save_at a; pass a; at b; else pass a; at b; within 20 checkpoint || unsure "no checkpoint"; fi
  kill_launcher; pass b
  if [ $2 = again ]; then
    ln -sf ../second sample; attempt
    [ $status = 125 ] && grep -q 'sample has been' "$dir/err" || bug "${*: -1}, $1 the checkpoint: status $status with '$(cat "$dir/out")'"
    ln -sf ../first sample
  fi
  attempt
  [ "$status $(cat "$dir/out")" = "0 11" ] || bug "${*: -1}, $1 the checkpoint, with the same sample: status $status: $(tail -n 1 "$dir/err")"
  [ ! -L sample ] || bug "${*: -1}, $1 the checkpoint: the link is still there"
}
for when in before after; do
  trial $when again "load sample" "rm sample"
  trial $when again "mv sample taken" "load taken"
  trial $when again "load sample" "write draft 1" "mv draft sample"
  trial $when never "mv sample taken" "load taken"
done
trial before again "load sample" "sh rm sample"
holds "only a link to another sample is refused"
