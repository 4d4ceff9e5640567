# Class: wrong-answer
# Needs: plain use
# Promise: `same-command`: it asks for the answer to things as they are now, or is refused.
# Happens: A script does `rm -rf work; mkdir work`, and copies its samples there. The program removes each that it has read, and is stopped. The script is given again without that sample. The job goes on, and still counts it.
# Control: The program leaves its samples.
. "$here/turns.sh"
stage() { rm -rf work; mkdir work; for sample; do echo "$sample" >"work/$sample"; done; }
tidy='-rm work/100'; [ -z "${CONTROL:-}" ] || tidy='add 0'
stage 100 1
begin "-load work/100" "$tidy" "meet a" "load work/1" print
save_at a; stop
pass a; stage 1; run; is_refused work/100
stage 100 1; run; succeeds
grep -q 'going on' "$dir/err" && [ "$(cat "$dir/out")" = 101 ] || bug "status 0 with $(cat "$dir/out"), where Linux gives 101"
holds "it was refused, and went on with both samples"
