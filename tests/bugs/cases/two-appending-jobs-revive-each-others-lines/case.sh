# Class: wrong-answer
# Promise: `only-time`, `same-command`: no line comes twice.
# Happens: Two jobs append to one file, and both launchers are killed. The second's rollback takes its line out. The first is given again, and its checkpoint brings that line back. The second then writes it again.
# Cause: Only `resume` refused a file whose front others had cut, and only if the job had appended since its checkpoint.
. "$here/turns.sh"
second=("$ts" run --nodes 2 --job-dir "$dir/second" --checkpoint-every 1000h -- "$dir/turns" 'meet two' 'meet three' 'append lines second' 'meet four')
echo header >lines
begin 'append lines first' 'meet one'; at one
"${second[@]}" >/dev/null 2>../said & other=$!
within 40 grep -qx two ../said && "$ts" checkpoint "$dir/second" && pass two three && within 40 grep -qx four ../said || unsure "the second job did not append"
save_at one; kill_launcher; kill -9 $other; wait $other; rm ../signs/three ../said
"${second[@]}" >/dev/null 2>../said & other=$!
within 40 grep -qx three ../said || unsure "the second job did not go on: $(cat ../said)"
pass one; run; ends 40 $job || unsure "the job did not end"; first=$status
pass three four; ends 40 $other && [ $status = 0 ] || unsure "the second job did not finish"
[ $first = 0 ] || [ $first = 125 ] || unsure "status $first"
[ "$(xargs <lines)" = "header first second" ] || bug "status $first, and the lines are: $(xargs <lines)"
holds "each line is there once"
