# Class: hang
# Promise: as on Linux
# Shows: a command sends a forked child SIGSTOP. The child ran on, and its parent waited for ever for it to stop.
# Seen: at 455349fc.
# Limit: 60
build job
"$dir/job" || unsure "the native run failed"
timeout 30 "$ts" run -n 2 -- "$dir/job" && holds "it stopped, and went on"
bug "status $?"
