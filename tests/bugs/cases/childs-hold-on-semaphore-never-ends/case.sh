# Class: hang
# Promise: a program that finished at 13fc655 still does
# Shows: a started program holds a named semaphore when its parent first uses it, and then frees it. The parent waited for ever. So did Python's
#   `multiprocessing.get_context('spawn').Pool` in `terminate`.
# Seen: at 25dc5f2. Control: the native run (part of this case).
# Limit: 60
build job
[ "$("$dir/job")" = done ] || unsure "the native run failed"
said=$(timeout 30 "$ts" run -n 2 -- "$dir/job"); status=$?
[ "$status $said" = "0 done" ] && holds "the parent got the semaphore"
bug "status $status: $said"
