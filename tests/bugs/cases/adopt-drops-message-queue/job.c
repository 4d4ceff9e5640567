// Passes a number through a System V queue once there is a file `go`. A thread waits for it meanwhile, or else it is sent beforehand.
#include <fcntl.h>
#include <pthread.h>
#include <sys/msg.h>
#include <unistd.h>
static int queue;
static long sent[] = {1, 42}, got[2];
static void *receive(void *unused) { return msgrcv(queue, got, sizeof(long), 0, 0), unused; }
int main(int waits, char **words) {
  pthread_t thread;
  queue = msgget(IPC_PRIVATE, 0600);
  if (--waits) pthread_create(&thread, 0, receive, 0);
  else msgsnd(queue, sent, sizeof(long), 0);
  close(creat("started", 0600));
  while (access("go", F_OK)) usleep(20000);
  if (waits) msgsnd(queue, sent, sizeof(long), 0), pthread_join(thread, 0);
  else receive(0);
  return got[1] != 42;
}
