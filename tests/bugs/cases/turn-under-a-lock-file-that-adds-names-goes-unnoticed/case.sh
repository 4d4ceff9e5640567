# Class: wrong-answer
# Needs: plain use
# Promise: `files`: locks are taken again, or the job halts.
# Happens: A checkpoint falls in the job's turn under an `O_EXCL` file, a link, or a directory with a file in it, after it has counted the tickets. Its turn ends, and another process adds a ticket. A recovery returns to the midst of the job's turn, with the other's behind it.
# Control: The same name is only scratch, made after the count. Then the job must go on.
. "$here/turns.sh"
# trial STEP...: sets $status.
trial() {
  rm -rf ../signs/* "$dir/job" "$dir/err" tickets lock; mkdir tickets; touch me
  begin "$@" 'meet two' print
  save_at one; pass one; at two
  echo other >tickets/1
  kill_worker; pass two; ends 40 $job || unsure "the job did not end"
}
check() { [ $status = 125 ] && grep -q 'locked at its checkpoint' "$dir/err" || bug "$1: status $status, and $(cat "$dir/out") tickets"; }
turn=('count tickets' 'meet one' 'write tickets/0 job' 'count tickets')
trial 'create-wait lock' "${turn[@]}" 'rm lock'; check "a file"
trial 'ln me lock' "${turn[@]}" 'rm lock'; check "a link"
trial 'mkdir-wait lock' 'write lock/pid 1' "${turn[@]}" 'rm lock/pid' 'rmdir lock'; check "a directory"
trial 'count tickets' 'create-wait lock' 'meet one' 'write tickets/0 job' 'rm lock'
[ $status = 0 ] || bug "a scratch file halted the job"
holds "each lock halted it, and the scratch file did not"
