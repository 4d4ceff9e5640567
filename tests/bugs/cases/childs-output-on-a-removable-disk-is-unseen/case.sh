# Class: wrong answer
# Promise: docs/failures.md: "If a launcher is lost after the program's end, the next gives that status only if those files are still there and unchanged"
# Shows: As `finished-job-vouches-for-files-it-never-saw`, for a child's file under /run/media, where many systems mount a removable disk.
# Control: before the file is deleted, `resume` gives 0.
needs unshare
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -rm bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
here=$here/../finished-job-vouches-for-renamed-or-unseen-files build steps
cd "$dir"; touch go
mount -t tmpfs tmpfs /run && mkdir /run/media || unsure "cannot mount a file system"
"$ts" run --nodes 2 --job-dir job -- ./steps 'seq 9 >/run/media/out' || unsure "the job failed"
"$ts" resume job || bug "resume is refused, though nothing has changed"
rm /run/media/out
"$ts" resume job && bug "status 0 over output that is gone"
holds "resume halted"
