# Class: wrong-answer
# Needs: plain use (a checkpoint on a small disk)
# Promise: `child-files`: a failed write that may have been the child's halts the job.
# Happens: A child reserves more than a checkpoint has left, or stores it through a mapping, and its script removes the output. It has written nothing by a call, and the job gives 0.
# Control: Other failures of a child's do not halt the job (part of this case).
. "$lib/common/childs-quota.sh"
cd "$dir/server" || unsure "no disk"
for how in fallocate mmap read; do try 125 job 8 0 "filler $how 46; rm out"; done
try 0 job 8 0 'echo >/dev/full; filler past-end 1; (trap "" XFSZ; ulimit -f 8; filler write 1); head -c 1M /dev/zero | head -c 1 >out'
try 125 job 8 0 'head -c 46M /dev/zero | filler drain 46; rm out'
try 125 job 8 0 'filler pages 46 </dev/zero; rm out'
try 0 job 8 0 'head -c 2M /dev/zero | filler drain 4; filler drain 1 </etc/passwd'
mkdir "$dir/other"; mount -t tmpfs -o size=1M other "$dir/other" || unsure "cannot mount"
try 0 job 8 0 "cd $dir/other; filler write 2; filler fallocate 2; filler mmap 2"
holds "the job halted only where a child found no room beside it"
