#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int leaders = 0;
  for (int i = 0; i < 20; i++) {
    int child = fork();
    if (child < 0) return 1;
    if (!child) {
      if (argc > 1) setpgid(0, 0);
      _exit(execl("/bin/sleep", "sleep", "60", NULL));
    }
    setpgid(child, child);
    leaders += getpgid(child) == child;
    kill(child, SIGKILL);
    waitpid(child, NULL, 0);
  }
  printf("%d\n", leaders);
}
