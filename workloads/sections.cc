// The ways in which workers hand in their results, or take their input, under one lock.
//
//   sections WAY THREADS SECONDS WORK_MS RECORDS FILE
//
// Each round computes for about WORK_MS, and then hands in about so many RECORDS. With SLEEP in the environment it sleeps
// instead, so that a few cores can ask as much of the lock as a cluster. The rate over the second half of the time goes to
// standard error. `none` gives the best possible. Each line of text has its thread and that thread's count, for checking.
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <fcntl.h>
#include <fstream>
#include <iostream>
#include <map>
#include <mutex>
#include <thread>
#include <unistd.h>
#include <vector>
#include <zlib.h>

struct Record { int thread, serial, start, end; double score; };
using Batch = std::vector<Record>;
using Guard = std::lock_guard<std::mutex>;
#define LINE(r) "%d\t%d\t%d\t%d\t%.2f\n", r.thread, r.serial, r.start, r.end, r.score

static std::mutex mutex;
static FILE *file;
static std::ofstream stream;
static std::ifstream input;
static gzFile packed;
static int fd;
static long offset, rounds;
static Batch all;
static std::vector<Batch> batches;

static double now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }
static void check(bool holds, const char *what) { if (!holds) fprintf(stderr, "WRONG: %s\n", what), _exit(1); }
static void format(const Batch &batch, std::string &text) {
    char line[99];
    text.clear();
    for (auto &r : batch) text.append(line, sprintf(line, LINE(r)));
}
using Way = void (*)(Batch &, std::string &);
#define WAY(name) {name, [](Batch &batch, std::string &text)
static const std::map<std::string, Way> ways = {
    WAY("fprintf") { Guard g(mutex); for (auto &r : batch) fprintf(file, LINE(r)); }},
    WAY("fwrite") { format(batch, text); Guard g(mutex); fwrite(text.data(), 1, text.size(), file); }},
    WAY("fflush") { format(batch, text); Guard g(mutex); fwrite(text.data(), 1, text.size(), file), fflush(file); }},
    WAY("records") { Guard g(mutex); for (auto &r : batch) fwrite(&r, sizeof r, 1, file); }},
    WAY("printf") { for (auto &r : batch) printf(LINE(r)); }},
    WAY("fputs") { format(batch, text), fputs(text.c_str(), stdout); }},
    WAY("cout") { Guard g(mutex); for (auto &r : batch) std::cout << r.thread << '\t' << r.serial << '\t' << r.start << '\t' << r.end << '\t' << r.score << std::endl; }},
    WAY("ofstream") { Guard g(mutex); for (auto &r : batch) stream << r.thread << '\t' << r.serial << '\t' << r.start << '\t' << r.end << '\t' << r.score << '\n'; }},
    WAY("string") { std::string own; format(batch, own); Guard g(mutex); stream << own; }},
    WAY("gzwrite") { format(batch, text); Guard g(mutex); gzwrite(packed, text.data(), text.size()); }},
    WAY("write") { Guard g(mutex); check(write(fd, batch.data(), batch.size() * sizeof(Record)) > 0, "write"); }},
    WAY("pwrite") { long len = batch.size() * sizeof(Record); mutex.lock(); long at = offset; offset += len; mutex.unlock(); check(pwrite(fd, batch.data(), len, at) == len, "pwrite"); }},
    WAY("vector") { Guard g(mutex); for (auto &r : batch) all.push_back(r); }},
    WAY("vectors") { Guard g(mutex); batches.push_back(batch); }},
    WAY("progress") { Guard g(mutex); fprintf(stderr, "%ld done\n", ++rounds); }},
    WAY("fgets") { char line[999]; text.clear(); Guard g(mutex); for (size_t n = batch.size(); n--;) check(fgets(line, sizeof line, file), "end"), text += line; }},
    WAY("getline") { std::vector<std::string> lines(batch.size()); Guard g(mutex); for (auto &l : lines) check(!!getline(input, l), "end"); }},
    WAY("gzread") { text.resize(100 * batch.size()); Guard g(mutex); check(gzread(packed, text.data(), text.size()) > 0, "end"); }},
    WAY("none") {}},
};

int main(int count, char **words) {
    if (count != 7 || !ways.count(words[1])) return fputs("usage: sections WAY THREADS SECONDS WORK_MS RECORDS FILE\n", stderr), 2;
    std::string name = words[1];
    Way way = ways.at(name);
    long threads = atol(words[2]), work_us = atof(words[4]) * 1000, records = atol(words[5]);
    double seconds = atof(words[3]);
    const char *path = words[6];
    if (name == "fgets" || name == "getline" || name == "gzread") file = fopen(path, "r"), input.open(path), packed = gzopen(path, "r");
    else if (name == "gzwrite") packed = gzopen(path, "w1");
    else if (name == "ofstream" || name == "string") stream.open(path);
    else file = fopen(path, "w"), fd = fileno(file);
    std::vector<std::thread> team;
    std::atomic<long> counted{0}, waited{0};
    bool sleeps = getenv("SLEEP");
    pthread_barrier_t ready;
    pthread_barrier_init(&ready, nullptr, threads + 1);
    for (int id = 0; id < threads; id++)
        team.emplace_back([=, &counted, &ready, &waited] {
            unsigned seed = id;
            int serial = 0;
            long mine = 0;
            double wait = 0;
            Batch batch;
            std::string text;
            pthread_barrier_wait(&ready);
            double began = now();
            for (double t = 0; t < seconds;) {
                long us = work_us / 2 + rand_r(&seed) % work_us;
                if (sleeps) usleep(us), us /= 1000;
                for (unsigned long x = id, steps = us * 1000; steps--;) {
                    x = x * 6364136223846793005u + 1;
                    __asm__ volatile("" : "+r"(x));
                }
                batch.clear();
                for (long n = 1 + records / 2 + rand_r(&seed) % records; n--;) batch.push_back({id, serial++, rand_r(&seed) % 9999, rand_r(&seed), rand_r(&seed) % 400 / 4.});
                double before = now() - began;
                if (before > seconds) break;
                way(batch, text);
                t = now() - began;
                if (t > seconds / 2 && t < seconds) mine++, wait += t - before;
            }
            counted += mine, waited += wait * 1e6;
        });
    pthread_barrier_wait(&ready);
    double began = now();
    for (auto &t : team) t.join();
    if (packed) gzclose(packed);
    fprintf(stderr, "ok %.0f rounds/s, wait %.1f ms, took %.1f\n", counted / (seconds / 2), waited / 1e3 / (counted + 1e-9), now() - began);
}
