# Class: wrong-answer
# Needs: plain use
# Promise: `same-command`: it ends as a native run would, or is refused.
# Happens: A job makes a file with `O_EXCL`, and removes it. During a stop, a file gets that name. A new run would find it taken, but the same command goes on, with status 0.
# Control: No file gets the name.
. "$here/turns.sh"
begin 'create-wait scratch' 'rm scratch' 'meet one'
at one; stop; pass one; echo other >scratch
run; ends 40 $job || unsure "the job did not end"
[ $status = 125 ] && grep -q 'scratch' "$dir/err" || bug "status $status, though the name is taken"
rm scratch; run; ends 40 $job && [ $status = 0 ] || bug "status $status, though the name is free again"
holds "it was refused while the name was taken"
