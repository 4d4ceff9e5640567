# Class: hang
# Promise: README.md: an unmodified program runs as it does on Linux.
# Shows: Others have much to write to the disk, so a sync of it is slow. A job's first write or child waits for that, and a job without a directory never needed it.
# Limit: 90
needs strace
here=$here/../rollback-deletes-others-file-from-new-directory build steps
slowly() { strace -f -b execve -o "$dir/trace$1" -e trace=syncfs -e inject=syncfs:delay_enter=80s "$ts" run --nodes 2 "${@:2}" & }
slowly 1 -- "$dir/steps" 'sh true' 'mkdir one'
slowly 2 --job-dir "$dir/job" -- "$dir/steps" 'append out a' 'mkdir two'
within 40 test -d one -a -d two || bug "it waits for the sync"
holds "both went on"
