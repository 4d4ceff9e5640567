# Class: wrong-answer
# Needs: plain use
# Promise: `binary`, `as-linux`: a script under --binary gives its native answer.
# Happens: As script-finds-our-list-among-its-files, but the user's state directory cannot be written.
# Cause: crates/tessellate/src/wrapper.rs then keeps its list in the script's directory, until the script ends.
# Control: The runs are in the script's own directory.
# Limit: 200
export XDG_STATE_HOME=/dev/null/state
. "$here/../script-finds-our-list-among-its-files/case.sh"
