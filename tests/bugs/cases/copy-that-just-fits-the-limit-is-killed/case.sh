# Class: broken-promise
# Needs: plain use
# Promise: `as-linux`: an unmodified program gives its native answer.
# Happens: REGRESSION. A program limits its files to 1 MiB, and copies one of just that size by `sendfile` until that gives 0, as `shutil.copyfile` does.
#   Natively and with 9886dfa4 it succeeds. Now the last call gives EFBIG and SIGXFSZ. `copy_file_range` is the same.
# Cause: crates/origin/src/files/write.rs, the copy's `within_limit`, is given the length that was asked for, though the source is at its end. Read, and the control fits.
# Fix: Cut the length to what the source has first. Also, past the limit, `pwrite` and `ftruncate` on a read-only descriptor give EFBIG and the signal,
#   where Linux gives EBADF and EINVAL. A `sendfile` that the limit cuts short raises no SIGXFSZ, and natively did.
# Control: The file is a byte shorter.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
build copier; size=1048576; [ -z "${CONTROL:-}" ] || size=1048575
head -c $size /dev/urandom >in; ulimit -c 0
"$dir/copier" || unsure "it fails natively"
rm out; "$ts" run --nodes 2 -- "$dir/copier" && cmp in out || bug "the copy gave $?"
holds "it was copied"
