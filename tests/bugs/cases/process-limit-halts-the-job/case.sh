# Class: lost job
# Promise: as on Linux, where a program that reaches `ulimit -u` gets EAGAIN
# Shows: the program of commands-thread-cannot-start starts commands until that fails, and ends well natively. Here the job halts, with advice to raise the limit.
# Cause: the launcher's own threads count against the same limit, and it cannot do without most of them (`start_thread` in crates/origin/src/lib.rs).
# Tried: only a command's second thread was made optional.
# Limit: 120
needs_root; needs setpriv
here=$here/../commands-thread-cannot-start build job; mv "$dir/job" "$dir/program"; cp "$ts" "$dir/tessellate"; chmod a+rx "$dir" .
user=$((20000 + RANDOM)) # The limit counts all of a user's threads.
under() { setpriv --reuid $user --regid $user --clear-groups bash -c 'ulimit -u $0 && exec timeout 30 "$@"' "$@"; }
under 150 "$dir/tessellate" --version && under 150 "$dir/program" || unsure "another user cannot run it here"
for most in {150..165}; do
  under $most "$dir/tessellate" run -n 2 -- "$dir/program" || bug "status $? under $most"
done
holds "the program got an error each time"
