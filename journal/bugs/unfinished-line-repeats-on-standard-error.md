# `unfinished-line-repeats-on-standard-error`

**Found by** the author of the rule, who left it in the manual with no case.

**Showed.** A worker is killed when a pipe has had `reads=`. The reader then gets `reads=100`, whole.

**Why it stays.** A pipe cannot forget, and other lines, such as our own notice, follow that start. To give only the rest would leave a line that says `100`. The same goes for a line that begins like an owed one, and is unfinished for over 1 s on a terminal or after the program has caught up: it may be a prompt or a progress bar, and so is written.

**Tried.** Every unfinished line was held back, as an owed one is, for up to 1 s. That delays each prompt and progress bar by as much, and this case still fails, since its line takes longer. With no bound, they would never be shown. It was not kept.

**Natively** a kill and a second run give the same: [`natively-a-second-run-repeats-standard-error`](natively-a-second-run-repeats-standard-error.md).

**Test.** `tests/bugs/cases/unfinished-line-repeats-on-standard-error`.
