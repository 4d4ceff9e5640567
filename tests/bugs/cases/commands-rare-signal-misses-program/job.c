// Has a command queue it each signal that can be caught. That must have come by the time the command has ended.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
static volatile sig_atomic_t sender;
static void note(int signal, siginfo_t *info, void *context) {
  if (info->si_code == SI_QUEUE && info->si_value.sival_int == signal) sender = info->si_pid;
}
int main(int count, char **words) {
  if (count > 1) {
    int signal = atoi(words[1]);
    sigqueue(getppid(), signal, (union sigval){.sival_int = signal});
    // Its own end would merge with that one.
    while (signal == SIGCHLD && access("heard", F_OK)) usleep(1000);
    return 0;
  }
  for (int signal = 1; signal <= SIGRTMAX; signal++) {
    struct sigaction action = {.sa_sigaction = note, .sa_flags = SA_SIGINFO | SA_RESTART};
    if (sigaction(signal, &action, 0)) continue;
    char number[8];
    sprintf(number, "%d", signal);
    pid_t child = fork();
    if (!child) _exit(execl(words[0], words[0], number, NULL));
    if (signal == SIGCHLD) {
      for (int tries = 0; tries < 10000 && sender != child; tries++) usleep(1000);
      fclose(fopen("heard", "w"));
    }
    waitpid(child, 0, 0);
    if (sender != child) return printf("signal %d did not come\n", signal), 0;
  }
  unlink("heard");
  puts("all came");
}
