// job SIGNAL: leads a session, and starts itself as a command that sends that signal to its group.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile sig_atomic_t was_told;

static void note(int number) { was_told = 1; }

int main(int argc, char **argv) {
  int gate[2], number = atoi(argv[1]);
  signal(SIGWINCH, note);
  setbuf(stdout, 0);
  if (argc > 2) {
    // It fails, but a debugger is let go.
    ptrace(PTRACE_CONT, 1, 0, 0);
    getchar();
    kill(0, number);
    return was_told && puts("command") < 0;
  }
  if (setsid() < 0 || pipe(gate)) return 1;
  pid_t child = vfork();
  if (!child) dup2(gate[0], 0), execl(argv[0], argv[0], argv[1], "command", (char *)0), _exit(127);
  puts(getpgid(child) == getpgrp() ? "same group" : "other group");
  write(gate[1], "", 1);
  waitpid(child, 0, 0);
  while (number == SIGKILL) pause();
  if (was_told) puts("program");
}
