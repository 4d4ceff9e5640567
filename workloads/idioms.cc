// The synchronisation idioms of real assemblers, one at a time. Each checks its own answer.
//   idioms IDIOM THREADS [SECONDS=2] [WORK_US=20000] [BUSY_US=0]
// Work is a sleep of WORK_US (+-50%) and BUSY_US of computing, so that many nodes fit on few cores.
// It prints operations a second after one second's warm-up, and the mean and longest time in one.
#include <omp.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <future>
#include <mutex>
#include <vector>

using u64 = unsigned long;
constexpr u64 SECOND = 1000000000, WARM_UP = SECOND;
struct alignas(4096) { u64 threads, span, work, busy; std::atomic<u64> from; } cfg;
struct Tally { u64 all, timed, waited, longest, sum, first, last; };
struct Progress { pthread_mutex_t lock; u64 count[10]; };
// As in the stand-in, this shares a page with the jump slots. Everything else has pages of its own.
__attribute__((section(".data"), aligned(512))) static Progress beside_slots;

static u64 now() {
    timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * SECOND + t.tv_nsec;
}
static u64 mix(u64 x) { return x = (x + 1) * 0x9e3779b97f4a7c15, x ^ x >> 29; }
static void check(bool ok, const char *what) {
    if (!ok) printf("WRONG: %s\n", what), fflush(stdout), _exit(1);
}
template <class T> static T *apart(u64 n = 1) {
    T *all = (T *)aligned_alloc(4096, (n * sizeof(T) + 4095) & ~4095ul);
    for (u64 i = 0; i < n; i++) new (all + i) T();
    return all;
}
static bool is_over() { return now() >= cfg.from + cfg.span; }
static void begin() { cfg.from = now() + WARM_UP; }

struct Worker : Tally {
    u64 id, seed;
    u64 random() { return seed = mix(seed); }
    void work() {
        if (cfg.work) usleep(cfg.work / 2 + random() % cfg.work);
        // About ten microseconds each time round, with a call through a jump slot.
        for (u64 left = cfg.busy / 10; left--; now())
            for (int i = 0; i < 5000; i++) random();
    }
    void note(u64 began, u64 ended) {
        all++;
        if (ended >= cfg.from) longest = std::max(longest, ended - began);
        if (ended >= cfg.from && ended < cfg.from + cfg.span) timed++, waited += ended - began;
    }
    template <class F> void op(F f) { u64 began = now(); f(); note(began, now()); }
    // For rounds, which may be longer than the whole run. The first is the warm-up.
    void round(u64 began) {
        last = now();
        if (all++ == 0 || last < cfg.from) first = last;
        else timed++, waited += last - began, longest = std::max(longest, last - began);
    }
    bool has_enough() { return timed && is_over(); }
};
static void add(Tally &to, const Tally &t) {
    to.all += t.all, to.timed += t.timed, to.waited += t.waited, to.sum += t.sum;
    to.longest = std::max(to.longest, t.longest), to.first += t.first, to.last += t.last;
}
static pthread_t spawn(void *(*run)(void *), void *with) {
    pthread_attr_t small;
    pthread_t thread;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 512 << 10);
    check(!pthread_create(&thread, &small, run, with), "pthread_create");
    return thread;
}
// Each thread has its own copy of `body`, and the first thread runs `lead` meanwhile.
// Results are gathered over a tree, and nobody is joined: that would take longer than the test.
template <class F, class G> static Tally team(F body, G lead) {
    struct alignas(4096) Seat { F body; u64 id; Tally result; std::atomic<bool> is_done; };
    static auto gather = [](Tally &to, Seat &from) {
        while (!from.is_done) usleep(100000);
        add(to, from.result);
    };
    Seat *seats = (Seat *)aligned_alloc(4096, cfg.threads * sizeof(Seat));
    for (u64 id = 0; id < cfg.threads; id++) new (seats + id) Seat{body, id, {}, false};
    for (u64 id = 0; id < cfg.threads; id++) spawn([](void *with) -> void * {
        while (!cfg.from) usleep(200000);
        Seat *seat = (Seat *)with;
        F body = seat->body;
        Worker me{{}, seat->id, mix(seat->id << 32)};
        body(me);
        for (u64 i = 1; me.id % 32 == 0 && i < 32 && me.id + i < cfg.threads; i++) gather(me, seat[i]);
        for (seat->result = me, seat->is_done = true;;) sleep(1000);
    }, seats + id);
    begin(), lead();
    Tally total{};
    for (u64 id = 0; id < cfg.threads; id += 32) gather(total, seats[id]);
    return total;
}
template <class F> static Tally team(F body) { return team(body, [] {}); }
template <class F> static Tally repeat(F f) {
    return team([=](Worker &me) { while (me.work(), !is_over()) me.op([&] { f(me); }); });
}

__attribute__((noinline)) static void progress_add(Progress *p, const u64 *part) {
    pthread_mutex_lock(&p->lock);
    for (int i = 0; i < 10; i++) p->count[i] += part[i];
    pthread_mutex_unlock(&p->lock);
}
static Tally progress(Progress *p) {
    Tally t = repeat([=](Worker &me) {
        u64 part[10], x = me.random();
        for (int i = 0; i < 10; i++) part[i] = x * (i + 1);
        me.sum += x, progress_add(p, part);
    });
    for (int i = 0; i < 10; i++) check(p->count[i] == t.sum * (i + 1), "a count was lost");
    return t;
}
static Tally counter() {
    auto *next = apart<std::atomic<u64>>();
    Tally t = repeat([=](Worker &me) { me.sum += next->fetch_add(1); });
    return check(t.sum == t.all * (t.all - 1) / 2, "a task was taken twice"), t;
}
static Tally spin() {
    struct S { std::atomic<int> lock; u64 count, sum; } *s = apart<S>();
    Tally t = repeat([=](Worker &me) {
        u64 x = me.random();
        while (s->lock.exchange(1)) while (s->lock.load()) __builtin_ia32_pause();
        s->count++, s->sum += x, me.sum += x;
        s->lock.store(0, std::memory_order_release);
    });
    return check(s->count == t.all && s->sum == t.sum, "a count was lost"), t;
}
// 2,048 mutexes in 24 pages, as in `bins`.
static Tally striped() {
    struct Bin { pthread_mutex_t lock; u64 sum; } *bins = apart<Bin>(2048);
    Tally t = repeat([=](Worker &me) {
        u64 x = me.random();
        Bin *bin = bins + x % 2048;
        pthread_mutex_lock(&bin->lock), bin->sum += x, pthread_mutex_unlock(&bin->lock);
        me.sum += x;
    });
    for (int i = 0; i < 2048; i++) t.sum -= bins[i].sum;
    return check(!t.sum, "a sum was lost"), t;
}
// One operation in a thousand writes.
static Tally rwlock() {
    struct S { pthread_rwlock_t lock; volatile u64 a, b; } *s = apart<S>();
    Tally t = repeat([=](Worker &me) {
        if (me.random() % 1000) pthread_rwlock_rdlock(&s->lock), check(s->a == s->b, "torn read");
        else pthread_rwlock_wrlock(&s->lock), s->a = s->a + 1, s->b = s->b + 1, me.sum++;
        pthread_rwlock_unlock(&s->lock);
    });
    return check(s->a == t.sum, "a write was lost"), t;
}
// As in bowtie2: results wait in a window, and whoever completes its head writes what is ready.
static Tally writer() {
    enum { WINDOW = 1 << 20 };
    struct S { pthread_mutex_t lock; u64 taken, written; unsigned ready[WINDOW]; } *s = apart<S>();
    FILE *out = tmpfile();
    s->taken = cfg.threads;
    Tally t = team([=](Worker &me) {
        for (u64 task = me.id, more = 1; more;) me.work(), more = !is_over(), me.op([&] {
            pthread_mutex_lock(&s->lock);
            s->ready[task % WINDOW] = mix(task) | 1;
            for (unsigned *head; *(head = &s->ready[s->written % WINDOW]); s->written++)
                fwrite(head, 4, 1, out), *head = 0;
            if (more) task = s->taken++;
            pthread_mutex_unlock(&s->lock);
        });
    });
    rewind(out);
    u64 n = 0;
    for (unsigned got; fread(&got, 4, 1, out); n++) check(got == unsigned(mix(n) | 1), "out of order");
    return check(n == t.all, "a line was lost"), t;
}
// One producer submits so many tasks for each thread, and then collects their futures.
using Task = std::packaged_task<u64(Worker &)>;
template <class F> static void produce(Worker &lead, u64 each, F submit) {
    while (!lead.has_enough()) {
        std::vector<std::future<u64>> results;
        u64 began = now(), n = 0;
        for (; n < each * cfg.threads && now() < began + cfg.span / 2; n++) {
            Task task([input = new u64(n)](Worker &me) {
                u64 n = *input;
                return delete input, me.work(), mix(n);
            });
            results.push_back(task.get_future());
            submit(task, n);
        }
        for (u64 i = 0; i < n; i++) check(results[i].get() == mix(i), "a wrong result");
        lead.round(began), lead.sum += n;
        if (lead.timed) lead.timed += n - 1;
    }
}
static Tally queue() {
    struct S { std::mutex lock; std::condition_variable more; std::deque<Task> tasks; bool stop; } *s = apart<S>();
    Worker lead{};
    Tally t = team([=](Worker &me) {
        for (;; me.sum++) {
            std::unique_lock held(s->lock);
            s->more.wait(held, [=] { return s->stop || !s->tasks.empty(); });
            if (s->tasks.empty()) return;
            Task task = std::move(s->tasks.front());
            s->tasks.pop_front(), held.unlock();
            task(me);
        }
    }, [&] {
        produce(lead, 4, [=](Task &task, u64) {
            { std::lock_guard held(s->lock); s->tasks.push_back(std::move(task)); }
            s->more.notify_one();
        });
        { std::lock_guard held(s->lock); s->stop = true; }
        s->more.notify_all();
    });
    return check(t.sum == lead.sum, "a task was lost"), lead;
}
// As in racon: a queue for each thread. A worker tries them all in turn, and then sleeps on its own.
static Tally queues() {
    struct S { std::mutex lock; std::condition_variable more; std::deque<Task> tasks; bool stop; } *all = apart<S>(cfg.threads);
    u64 threads = cfg.threads;
    Worker lead{};
    Tally t = team([=](Worker &me) {
        for (;; me.sum++) {
            S *s = nullptr;
            for (u64 i = 0; !s && i < threads; i++)
                if (S *next = all + (me.id + i) % threads; next->lock.try_lock())
                    next->tasks.empty() ? next->lock.unlock() : void(s = next);
            if (!s) (s = all + me.id)->lock.lock();
            std::unique_lock held(s->lock, std::adopt_lock);
            s->more.wait(held, [=] { return s->stop || !s->tasks.empty(); });
            if (s->tasks.empty()) return;
            Task task = std::move(s->tasks.front());
            s->tasks.pop_front(), held.unlock();
            task(me);
        }
    }, [&] {
        produce(lead, 8, [=](Task &task, u64 n) {
            while (!all[n %= threads].lock.try_lock()) n++;
            all[n].tasks.push_back(std::move(task)), all[n].lock.unlock(), all[n].more.notify_one();
        });
        for (S *s = all; s < all + threads; s++) s->lock.lock(), s->stop = true, s->lock.unlock(), s->more.notify_one();
    });
    return check(t.sum == lead.sum, "a task was lost"), lead;
}
// The end of such a pool's work: only the last queue has tasks left, so each costs a sweep of the others.
static Tally last_queue() {
    struct S { std::mutex lock; u64 has_tasks, taken, rest[15]; } *all = apart<S>(cfg.threads);
    u64 threads = cfg.threads;
    all[threads - 1].has_tasks = 1;
    static bool (*volatile task)(Worker &) = [](Worker &me) {
        u64 found = now();
        me.note(me.last ? me.last : found, found), me.work(), me.last = now();
        return !is_over();
    };
    Tally t = team([=](Worker &me) {
        auto take = [&](S &s) {
            std::unique_lock held(s.lock, std::try_to_lock);
            return held && s.has_tasks && (me.sum += s.taken++, true);
        };
        do for (u64 i = me.id; !take(all[i % threads]);) i++;
        while (task(me));
        me.last = 0;
    });
    return check(t.sum == t.all * (t.all - 1) / 2, "a task was taken twice"), t;
}
// klib's kt_for, with 16 tasks for each thread. Every fourth thread is twice as quick, and steals.
// Its threads are not made anew for each loop: `create` times that.
static Tally steal() {
    struct Seat { void *shared; long next; } *seats = apart<Seat>(cfg.threads);
    struct alignas(4096) Gate { std::atomic<u64> start; } *gate = apart<Gate>();
    struct alignas(4096) End { u64 at; } *ends = apart<End>(cfg.threads);
    long threads = cfg.threads, n = 16 * threads;
    for (long i = 0; i < threads; i++) seats[i].next = i;
    Tally t = team([=](Worker &me) {
        while (!gate->start) usleep(50000);
        if (u64 at = now(); at < gate->start) usleep((gate->start - at) / 1000);
        auto run = [&](long i) { usleep(me.id % 4 ? cfg.work : cfg.work / 2), me.all++, me.sum += i; };
        for (long i; (i = __sync_fetch_and_add(&seats[me.id].next, threads)) < n;) run(i);
        for (;;) {
            long least = 1l << 62, victim = 0;
            for (long i = 0; i < threads; i++)
                if (long next = *(volatile long *)&seats[i].next; next < least) least = next, victim = i;
            long i = __sync_fetch_and_add(&seats[victim].next, threads);
            if (i >= n) break;
            run(i);
        }
        u64 at = now();
        usleep(500000), ends[me.id].at = at;
    }, [=] { gate->start = cfg.from.load(); });
    check(t.all == u64(n) && t.sum == u64(n * (n - 1) / 2), "a task was lost");
    for (long i = 0; i < threads; i++) t.last = std::max(t.last, ends[i].at);
    return t.first = gate->start, t.timed = n, t.waited = t.longest = t.last - t.first, t;
}
// Rounds with no work between them.
static Tally barrier() {
    auto *gate = apart<pthread_barrier_t>();
    auto *final = apart<std::atomic<u64>>();
    pthread_barrier_init(gate, nullptr, cfg.threads), *final = -1;
    Tally t = team([=](Worker &me) {
        for (u64 round = 0; round <= *final; round++) {
            u64 began = now();
            if (!me.id && me.has_enough()) *final = round;
            if (pthread_barrier_wait(gate)) me.sum += round + 1;
            if (!me.id && round != *final) me.round(began);
        }
    });
    return check(t.sum == (*final + 1) * (*final + 2) / 2, "not one serial thread a round"), t;
}
// A round: the leader broadcasts, and waits until every thread has answered under the mutex.
static Tally broadcast() {
    struct S { pthread_mutex_t lock; pthread_cond_t go, done; u64 round, answers, stop; } *s = apart<S>();
    Worker lead{};
    u64 threads = cfg.threads;
    Tally t = team([=](Worker &me) {
        pthread_mutex_lock(&s->lock);
        for (;; me.sum++) {
            while (s->round == me.sum && !s->stop) pthread_cond_wait(&s->go, &s->lock);
            if (s->stop) break;
            if (++s->answers == threads) pthread_cond_signal(&s->done);
        }
        pthread_mutex_unlock(&s->lock);
    }, [&] {
        pthread_mutex_lock(&s->lock);
        while (!lead.has_enough()) {
            u64 began = now();
            s->round++, s->answers = 0, pthread_cond_broadcast(&s->go);
            while (s->answers < threads) pthread_cond_wait(&s->done, &s->lock);
            lead.round(began);
        }
        s->stop = 1, pthread_cond_broadcast(&s->go), pthread_mutex_unlock(&s->lock);
    });
    return check(t.sum == lead.all * threads, "a round was missed"), lead;
}
// Parallel loops of eight tasks for each thread.
static Tally openmp() {
    Worker lead{};
    omp_set_num_threads(cfg.threads);
#pragma omp parallel
    usleep(1);
    for (begin(); !lead.has_enough();) {
        u64 began = now(), sum = 0, n = 8 * cfg.threads;
#pragma omp parallel for schedule(dynamic) reduction(+ : sum)
        for (u64 i = 0; i < n; i++) usleep(cfg.work), sum += i;
        check(sum == n * (n - 1) / 2, "a task was lost"), lead.round(began);
        if (lead.timed) lead.timed += n - 1;
    }
    return lead;
}
// Batches in which every thread is made, works once and is joined. An operation is one thread.
template <bool allocates> static Tally create() {
    Worker lead{};
    std::vector<pthread_t> threads(cfg.threads);
    for (begin(); !lead.has_enough();) {
        u64 began = now();
        for (u64 i = 0; i < cfg.threads; i++)
            threads[i] = spawn([](void *i) {
                void *volatile block = allocates ? malloc(64) : nullptr;
                return usleep(cfg.work), free(block), (void *)mix((u64)i);
            }, (void *)i);
        for (u64 i = 0; i < cfg.threads; i++) {
            void *result;
            pthread_join(threads[i], &result), check((u64)result == mix(i), "a wrong result");
        }
        lead.round(began);
        if (lead.timed) lead.timed += cfg.threads - 1;
    }
    return lead;
}

int main(int argc, char **argv) {
    const struct { const char *name; Tally (*run)(); } idioms[] = {
        {"mutex", [] { return progress(apart<Progress>()); }}, {"mutex-slots", [] { return progress(&beside_slots); }},
        {"queue", queue}, {"counter", counter}, {"steal", steal}, {"barrier", barrier}, {"openmp", openmp},
        {"create", create<false>}, {"create-malloc", create<true>},
        {"broadcast", broadcast}, {"rwlock", rwlock}, {"striped", striped}, {"spin", spin},
        {"writer", writer}, {"queues", queues}, {"last-queue", last_queue}};
    auto number = [&](int i, double otherwise) { return argc > i ? atof(argv[i]) : otherwise; };
    cfg.threads = number(2, 32), cfg.span = number(3, 2) * SECOND, cfg.work = number(4, 20000), cfg.busy = number(5, 0);
    for (auto [name, run] : idioms) {
        if (argc < 2 || strcmp(argv[1], name)) continue;
        Tally t = run();
        printf("%s ok %.2f /s mean %.3f ms longest %.1f ms\n", name, 1e9 * t.timed / (t.last ? t.last - t.first : cfg.span),
               t.waited / 1e6 / std::max(t.timed, 1ul), t.longest / 1e6);
        return fflush(stdout), _exit(0), 0;
    }
    for (auto [name, run] : idioms) fprintf(stderr, "%s\n", name);
    return 2;
}
