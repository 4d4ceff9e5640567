# Class: lost-job
# Needs: plain use
# Limit: 240
# Promise: `allocator`; docs/capacity.md: a job stops only if its pages do not fit.
# Happens: 200 threads put 40 MiB of blocks in bins, and others free them, round after round. With glibc that takes 50 MiB. With our allocator the heap
#   went on growing, until the job halted for want of memory on a node of 256 MiB.
# Control: Each thread frees its own blocks.
build bins
said=$(timeout -s KILL 220 "$ts" run --nodes 1 --memory-per-node 256M -- "$dir/bins" 200 100 ${CONTROL:+own} 2>&1); status=$?
[ $status = 125 ] && [[ $said = *"out of memory"* ]] && bug "$said"
[ $status = 0 ] || unsure "status $status: $said"
holds "40 MiB of blocks took $said"
