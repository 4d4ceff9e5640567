# Class: wrong answer
# Promise: as on Linux, where a command inherits its signal mask
# Shows: in a job with a directory, a command that read its own mask from /proc found signals blocked that were not.
# Seen: at 455349fc.
# Limit: 60
script='grep SigBlk /proc/self/status; true'
said=$(timeout 30 "$ts" run -n 2 --job-dir "$dir/job" -- sh -c "$script")
[ "$said" = "$(timeout 30 sh -c "$script")" ] && holds "it saw its own mask"
bug "it saw $said"
