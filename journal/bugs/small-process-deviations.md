# small-process-deviations

**Showed.** A signal from a started program had no sender. A blocking `sendmmsg` sent only 1 MiB. A child's new program could not wait for its children.

**Cause.** The launcher dropped the sender, and `sendmmsg` sent one piece.

**Fix.** The sender is kept, and `sendmmsg` goes on through interruptions. The third only has a warning, which this case accepts, so it stays open as `exec-loses-childs-children`.

**Test.** `tests/bugs/cases/small-process-deviations`.
