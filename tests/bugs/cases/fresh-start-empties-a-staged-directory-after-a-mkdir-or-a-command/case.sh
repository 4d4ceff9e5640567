# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: "With no checkpoint, the files are undone and it starts afresh". `together`: with its files as it found them.
# Happens: A script takes the next batch from a queue by `mv BATCH in`. The tool renames `in` to `work`, and makes a directory or runs a command. Its launcher is killed before the first checkpoint.
#   The script moves in another batch. The fresh start sets both batches aside, and gives 0 with the answer for no input.
# Control: The script stages nothing, and what has that name is the job's own. The old batch must come back.
. "$here/turns.sh"
options=--rerun-children
interrupt() {
  rm -rf ./* ../signs/* ../{job,err,one,two}
  for batch in ../one ../two; do mkdir $batch; echo 1 >$batch/a; echo 2 >$batch/b; done; echo 3 >../two/c
  mv ../one in
  begin "mv in work" "$@" "meet a" "count work" print
  at a; kill_launcher; pass a
}
gives() { ends 40 $job || unsure "the job did not end"; [ "$status $(cat "$dir/out")" = "0 $1" ] || bug "$2: status $status with '$(cat "$dir/out")' inputs, not $1: $(tail -n 1 "$dir/err")"; }

for step in "mkdir scratch" "mkdir in"; do
  interrupt "$step"; rm -df in; mv ../two in; run; gives 3 "after $step"
done

interrupt "sh true"; mv ../two in; run; ends 40 $job || unsure "the job did not end"
[ $status = 125 ] && grep -q 'nothing shows whether .*/in ' "$dir/err" || bug "after a command: status $status with '$(cat "$dir/out")' inputs"
[ "$(echo */*)" = "in/a in/b in/c work/a work/b" ] || bug "the refusal left $(echo */*)"
resume --keep-new-files --rerun-children; gives 3 "after the refusal"

interrupt "mkdir in" "write in/x 1"; run; gives 2 "with a directory that it made"
interrupt "mkdir new" "mkdir new/sub" "write new/sub/x 1" "mv new in"; run; gives 2 "with a directory that it moved there"
interrupt "sh mkdir in && echo 1 >in/x"; run; gives 2 "with its command's directory"
holds "the native answer, or a refusal that changes nothing"
