# Class: wrong answer
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: the program reads a file, and has it copied by `tee copy <in` or `cp -t DIR in`. It is corrected before the next checkpoint, and after a stop the same
#   command gives the old answer.
# Limit: 90
. "$lib/twice/lib.sh"
mkdir kept
for copy in 'tee copy <in >/dev/null' 'cp -t kept in'; do
  echo old >in
  begin 'read in' "run $copy"; echo corrected >in; stop; again
  [ "$outcome" = 0:old ] && bug "status 0 and the old answer, with \`$copy\`"
done
holds "the old answer was not given"
