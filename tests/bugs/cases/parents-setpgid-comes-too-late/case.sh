# Class: broken-promise
# Promise: `as-linux`: a parent can put its new child in a group.
# Happens: Just after `fork`, only the parent calls `setpgid`. Natively it nearly always comes before the child's `execve`. Here it never does, and fails with EACCES.
# Cause: The forking thread plays the child until its `execve`, and only then returns to the parent.
# Control: The child makes the call too.
build job
said=$(timeout 60 "$ts" run -n 2 -- "$dir/job" ${CONTROL:+both}) || unsure "the job failed"
[ "$said" = 10 ] || bug "of 300 children, these got their groups: $said"
holds "ten children got their groups"
