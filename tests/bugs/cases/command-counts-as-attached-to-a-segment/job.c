// It says how many processes have its segment, while a filter for its output runs.
#include <stdio.h>
#include <string.h>
#include <sys/shm.h>
#include <unistd.h>

int main(int argc, char **argv) {
  FILE *filter = strcmp(argv[1], "before") ? 0 : popen("touch started; cat", "w");
  int id = shmget(IPC_PRIVATE, 4096, 0600);
  shmat(id, 0, 0), shmctl(id, IPC_RMID, 0);
  if (!filter) filter = popen("touch started; cat", "w");
  while (access("started", F_OK)) usleep(10000);
  struct shmid_ds state;
  shmctl(id, IPC_STAT, &state);
  fprintf(filter, "%d\n", (int)state.shm_nattch);
  pclose(filter), unlink("started");
}
