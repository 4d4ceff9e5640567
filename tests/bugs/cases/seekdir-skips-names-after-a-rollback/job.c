// Lists a directory of its own twice from one place. Unless there is a file `again`, it remakes the files in between, and waits for ever.
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
enum { FILES = 100 };
static void make(int directory, int number, int is_there) {
  char name[8];
  sprintf(name, "%d", number);
  if (is_there) unlinkat(directory, name, 0);
  close(openat(directory, name, O_CREAT | O_WRONLY, 0600));
}
static void read_rest(DIR *listing, char *names) {
  for (struct dirent *entry; (entry = readdir(listing));) strcat(strcat(names, entry->d_name), " ");
}
int main(int count, char **words) {
  static char first[1000], second[1000];
  mkdir(words[1], 0700);
  int directory = open(words[1], O_RDONLY);
  for (int number = 0; number < FILES; number++) make(directory, number, 0);
  DIR *listing = opendir(words[1]);
  for (int number = 0; number < FILES / 2; number++) readdir(listing);
  long place = telldir(listing);
  read_rest(listing, first);
  close(creat("begun", 0600));
  while (access("go", F_OK)) usleep(10000);
  if (access("again", F_OK)) {
    for (int number = 0; number < FILES; number++) make(directory, number, 1);
    close(creat("churned", 0600));
    pause();
  }
  if (strcmp(words[2], "straight")) seekdir(listing, 0);
  seekdir(listing, place);
  read_rest(listing, second);
  puts(strcmp(first, second) ? "different" : "same");
}
