# Class: lost data
# Promise: docs/files-and-failures.md: what the job has only renamed is moved back.
# Shows: The job has renamed an input before its checkpoint. In a resume one look at that name fails with ESTALE, as on a network file system. The restore deletes the file.
#   Each look fails in turn.
# Limit: 120
needs strace
here=$here/../rollback-deletes-others-file-from-new-directory
. "$here/steps.sh"
echo reads >input
begin 'mv input used' 'say one' 'await ../go' 'say two' 'await ../end'
said two
kill_launcher
touch ../end
for look in 1 2 3 4 5 6 7 8; do
  timeout 40 strace -f -b execve -o "$dir/trace" -P "$PWD/used" -e trace=openat2 -e inject=openat2:error=ESTALE:when=$look "$ts" resume "$dir/job" >/dev/null
  status=$?
  [ "$(cat used)" = reads ] || bug "the input is gone, after look $look failed"
  [ $status = 125 ] || break
done
[ $look -gt 1 ] || unsure "no look failed"
holds "the input stayed"
