# `loop-over-samples-passes-for-a-retry`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. `for s in a b; do [ -e $s.done ] && continue; SAMPLE=$s bash step; touch $s.done; done`. Sample a stops, and a.done is made. The next submission skips a, and gives 0 with half of it. 9886dfa4 ended the script before the marker.

**Cause.** crates/hosts/src/guard/rehearsal/step.rs:54, `repeats`, takes the next turn for a retry, since only a variable differs. Then mod.rs:86, `back`, frees every step before it, although the copy that was told 0 "comes back" just the same. Read, and the control fits.

**Fix.** [A rehearsal](../operating/rehearsing-a-script.md#a-wrong-guess) no longer excuses a script whose text looks at no status.

**Cost.** None.

**Test.** `tests/bugs/cases/loop-over-samples-passes-for-a-retry`.
