# Class: lost job
# Promise: a limit of the host's gives the program an error, or halts the job with advice
# Shows: the program starts commands up to `ulimit -u`. If the last had room for its process but not for its thread, the launcher panicked.
# Seen: at 455349fc and eb62d50f.
# Limit: 120
needs_root; needs setpriv
build job; mv "$dir/job" "$dir/program"; cp "$ts" "$dir/tessellate"; chmod a+rx "$dir" .
user=$((20000 + RANDOM)) # The limit counts all of a user's threads.
as_user() { setpriv --reuid $user --regid $user --clear-groups "$@"; }
as_user "$dir/tessellate" --version || unsure "another user cannot run it here"
for most in 150 151 152; do
  as_user bash -c 'ulimit -u $0 && exec timeout 30 "$@"' $most "$dir/tessellate" run -n 2 -- "$dir/program" 2>"$dir/err" ||
    grep -q 'raise `ulimit -u`' "$dir/err" || bug "under $most: $(cat "$dir/err")"
done
holds "none panicked"
