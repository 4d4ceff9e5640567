#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int leaders = 0;
  // On Linux too it is a race.
  for (int i = 0; i < 300 && leaders < 10; i++) {
    int child = fork();
    if (child < 0) return 1;
    if (!child) {
      if (argc > 1) setpgid(0, 0);
      _exit(execl("/bin/sleep", "sleep", "600", NULL));
    }
    int has_won = !setpgid(child, child), leads = getpgid(child) == child;
    if (has_won && !leads) return kill(child, SIGKILL), puts("it is in another group"), 0;
    leaders += leads;
    kill(leads ? -child : child, SIGKILL);
    waitpid(child, NULL, 0);
  }
  printf("%d\n", leaders);
}
