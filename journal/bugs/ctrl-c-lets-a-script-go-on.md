# `ctrl-c-lets-a-script-go-on`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** A bash script at a terminal has `tessellate run -- tool >out.part`, then `mv out.part out`. Ctrl-C ends it natively. Here it goes on, publishes 30 of 60 lines and gives 0. A loop over samples would go on to the next.

**Cause.** bash ends after SIGINT only if its child has died of that signal. The launcher calls exit(130) (crates/tessellate/src/main.rs, `main`; crates/overseer/src/lib.rs, `exit_unfinished`), which says that it has dealt with it. Read, and the control fits.

**Fix.** Under a shell, a run that has had SIGINT and would give 130 dies of that signal. Any other parent still gets 130.

**Cost.** None.

**Test.** `tests/bugs/cases/ctrl-c-lets-a-script-go-on`.
