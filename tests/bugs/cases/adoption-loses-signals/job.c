// Writes the number of each signal that it gets. Two are blocked until there is a file `go`.
// With a pid, it queues that process the signals that follow, each with its number as its value.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void note(int signal, siginfo_t *info, void *context) {
  int is_whole = info->si_code == SI_TKILL || info->si_code == SI_QUEUE && info->si_value.sival_int == signal;
  char line[32];
  write(1, line, sprintf(line, is_whole ? "%d\n" : "%d damaged\n", signal));
}
int main(int count, char **words) {
  for (int i = 2; i < count; i++) {
    int pid = atoi(words[1]), signal = atoi(words[i]);
    if (signal ? sigqueue(pid, signal, (union sigval){.sival_int = signal}) : syscall(SYS_tgkill, pid, pid, 36)) return 1;
  }
  if (count > 1) return 0;
  struct sigaction action = {.sa_sigaction = note, .sa_flags = SA_SIGINFO | SA_RESTART};
  for (int signal = 1; signal <= SIGRTMAX; signal++) sigaction(signal, &action, 0);
  sigset_t blocked;
  sigemptyset(&blocked), sigaddset(&blocked, 35), sigaddset(&blocked, SIGINT);
  sigprocmask(SIG_BLOCK, &blocked, 0);
  close(creat("ready", 0600));
  while (access("go", F_OK)) usleep(10000);
  sigprocmask(SIG_UNBLOCK, &blocked, 0);
  while (access("end", F_OK)) usleep(10000);
}
