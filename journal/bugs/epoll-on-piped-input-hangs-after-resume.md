# epoll on piped input hung after a resume

**Showed.** A program that was stopped in `epoll_wait` never saw its piped input again.

**Cause.** The feed was started by `epoll_ctl`, which the restored program does not call again.

**Fix.** Rebuilding an epoll set starts the feed of each stream in it.

**Test.** `tests/bugs/cases/epoll-on-piped-input-hangs-after-resume`.
