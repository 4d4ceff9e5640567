# Class: wrong-answer
# Needs: plain use
# Promise: `beside-others`: a rollback undoes what the job did, and nothing else.
# Happens: Two jobs append to one file. The second's rollback takes out a line from before the first job's first, and so empties the file. The first is given again, and its checkpoint brings that line back. The second writes it again.
# Control: The second job is not killed.
. "$here/turns.sh"
second=("$ts" run --nodes 2 --job-dir "$dir/second" --checkpoint-every 1000h -- "$dir/turns" 'meet two' 'meet three' 'append lines second' 'meet four')
for header in '' header; do
  rm -rf ../signs/* ../{job,second,err,said} ./*; echo -n "${header:+$header$'\n'}" >lines
  "${second[@]}" >/dev/null 2>../said & other=$!
  within 40 grep -qx two ../said && "$ts" checkpoint "$dir/second" && pass two three && within 40 grep -qx four ../said || unsure "the second job did not append"
  begin 'append lines first' 'meet one'
  save_at one; kill_launcher; kill -9 $other; wait $other; rm ../signs/three ../said
  # It first appended there after its checkpoint, so the other job's line could be a script's.
  "${second[@]}" >/dev/null 2>../said; [ $? = 125 ] && grep -q 'tessellate resume' ../said || bug "the second job was not refused: $(cat ../said)"
  "$ts" resume "$dir/second" >/dev/null 2>../said & other=$!
  within 40 grep -qx three ../said || unsure "the second job did not go on: $(cat ../said)"
  pass one; run; ends 40 $job || unsure "the job did not end"; first=$status
  pass three four; ends 40 $other && [ $status = 0 ] || unsure "the second job did not finish"
  [ "$(grep -c second lines)" = 1 ] || bug "status $first, and the lines are: $(xargs <lines)"
  [ $first = 125 ] && grep -q "another job's rollback" "$dir/err" || bug "status $first: $(tail -n 1 "$dir/err")"
done
holds "the first job halted, and no line is there twice"
