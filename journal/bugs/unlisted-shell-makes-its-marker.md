# `unlisted-shell-makes-its-marker`

**Found by** a model that ran the tests in other surroundings, and wrote none of the guard.

**Showed.** A script is run by a `bash` that /etc/shells does not list, as conda's. It keeps its run's status, makes its marker and then fails. The next submission skips the run, and gives 0 with 30 of 60 lines.

**Cause.** `is_shell` in sys/src/process goes by /etc/shells, and only a shell's text is read.

**While it was open.** Taking any `bash` for a shell was built, and this case then held. It was not kept, since no rule may depend on a program's name. To ask the program how it behaves would run an unknown one with arguments that it does not expect. Left to try: know a shell by the `SHLVL` that its children get.

**Fix.** Now [an unfinished run never returns to its script](../operating/ending-a-script.md), so the script takes no next step.

**Test.** `tests/bugs/cases/unlisted-shell-makes-its-marker`.
