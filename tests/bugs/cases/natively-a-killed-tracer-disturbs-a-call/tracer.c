// tracer PID: stops that process, and is killed.
// tracer PROGRAM ARGUMENT: starts it, holds it as its `sigaction` returns, sends it SIGWINCH, lets it go, and prints its pid.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  pid_t pid = argc == 2 ? atoi(argv[1]) : fork();
  if (argc == 2) return ptrace(PTRACE_SEIZE, pid, 0, 0) || ptrace(PTRACE_INTERRUPT, pid, 0, 0) || waitpid(pid, 0, 0) < 0 || raise(SIGKILL);
  if (!pid) return ptrace(PTRACE_TRACEME, 0, 0, 0) || execv(argv[1], argv + 1);
  struct user_regs_struct at = {0};
  waitpid(pid, 0, 0);
  while (at.orig_rax != SYS_rt_sigaction || at.rax)
    if (ptrace(PTRACE_SYSCALL, pid, 0, 0) || waitpid(pid, 0, 0) < 0 || ptrace(PTRACE_GETREGS, pid, 0, &at)) return 1;
  return syscall(SYS_tgkill, pid, pid, SIGWINCH) || ptrace(PTRACE_DETACH, pid, 0, 0) || printf("%d\n", pid) < 0;
}
