# A damaged greeting was taken for a death

**Showed.** One flipped bit in the answer to a greeting made the launcher say "its daemon is gone".

**Cause.** A greeting that failed its check counted as a stranger at that address.

**Fix.** Within an epoch, only a refused connection counts as that. After any other failure it dials again, until the patience ends.

**Test.** `tests/bugs/cases/damaged-greeting-halts-the-job`.

**Cost.** A daemon that is replaced by one with another key, with no refusal in between, is noticed after 8 s and not at once.
