// Counts keys in hash tables of other shapes than those of buckets.c. The counts are checked.
//
//   maps chains|shards|cuckoo MEBIBYTES THREADS SECONDS
//
// `chains` links nodes from `new` by compare-and-swap, `shards` has 4,096 of std::unordered_map with a mutex each, and
// `cuckoo` gives a key two buckets with a spin lock each. Each thread first puts in its own share of the keys, untimed.
#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <mutex>
#include <string>
#include <thread>
#include <unordered_map>
#include <vector>

using Clock = std::chrono::steady_clock;

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

// Keys are below the number given to a table, and are drawn at random, so they serve as their own first hash.
struct Chains {
    static constexpr uint64_t BYTES_PER_KEY = 36;
    struct Node {
        uint64_t key;
        std::atomic<uint64_t> count;
        Node *next;
    };
    std::atomic<Node *> *heads;

    explicit Chains(uint64_t keys) : heads(static_cast<std::atomic<Node *> *>(calloc(keys / 2 + 1, 8))) {}

    uint64_t add(uint64_t key, uint64_t count) {
        for (Node *first = heads[key / 2];;) {
            for (Node *it = first; it; it = it->next)
                if (it->key == key) return it->count += count;
            Node *node = new Node{key, count, first};
            if (heads[key / 2].compare_exchange_strong(first, node)) return count;
            delete node;
        }
    }
};

struct Shards {
    static constexpr uint64_t BYTES_PER_KEY = 44, COUNT = 4096;
    struct Shard {
        std::mutex mutex;
        std::unordered_map<uint64_t, uint64_t> map;
    };
    uint64_t keys;
    std::vector<Shard> shards{COUNT};

    explicit Shards(uint64_t keys) : keys(keys) {}

    uint64_t add(uint64_t key, uint64_t count) {
        Shard &shard = shards[key * COUNT / keys];
        std::lock_guard guard(shard.mutex);
        return shard.map[key] += count;
    }
};

// It is never so full that a key must be displaced.
struct Cuckoo {
    static constexpr uint64_t BYTES_PER_KEY = 36;
    struct Bucket {
        std::atomic<bool> is_locked;
        uint64_t keys[4], counts[4];
    };
    uint64_t size;
    Bucket *buckets;

    explicit Cuckoo(uint64_t keys) : size(keys / 2 + 1), buckets(static_cast<Bucket *>(calloc(size, sizeof(Bucket)))) {}

    uint64_t add_alone(uint64_t key, uint64_t count) {
        Bucket &bucket = buckets[key / 2];
        uint64_t *slot = std::find_if(bucket.keys, bucket.keys + 4, [&](uint64_t it) { return !it || it == key + 1; });
        *slot = key + 1;
        return bucket.counts[slot - bucket.keys] += count;
    }

    uint64_t add(uint64_t key, uint64_t count) {
        Bucket *first = &buckets[key / 2], *second = &buckets[(key / 2 + 1 + mix(key) % (size - 1)) % size];
        for (Bucket *it : {std::min(first, second), std::max(first, second)})
            while (it->is_locked.exchange(true, std::memory_order_acquire)) __builtin_ia32_pause();
        size_t slot = std::find(second->keys, second->keys + 4, key + 1) - second->keys;
        uint64_t sum = slot < 4 ? second->counts[slot] += count : add_alone(key, count);
        for (Bucket *it : {first, second}) it->is_locked.store(false, std::memory_order_release);
        return sum;
    }
};

// For a key that no other thread is using.
template <class Table> static uint64_t add_alone(Table &table, uint64_t key, uint64_t count) { return table.add(key, count); }
static uint64_t add_alone(Cuckoo &table, uint64_t key, uint64_t count) { return table.add_alone(key, count); }

template <class Table> static int run(uint64_t bytes, uint64_t threads, double seconds) {
    uint64_t share = bytes / Table::BYTES_PER_KEY / threads & ~1ull, keys = share * threads;
    Table table(keys);
    std::atomic<uint64_t> all_added = 0, balance = 0;
    Clock::time_point began, ended;
    pthread_barrier_t barrier;
    pthread_barrier_init(&barrier, nullptr, threads);
    auto work = [&](uint64_t me) {
        uint64_t state = mix(me + 1), added = 0, made = 0;
        // One key in eight is left to be new.
        for (uint64_t key = me * share; key < (me + 1) * share; key++)
            if (key % 8) add_alone(table, key, 0);
        if (pthread_barrier_wait(&barrier)) began = Clock::now();
        for (auto end = Clock::now() + std::chrono::duration<double>(seconds); Clock::now() < end;)
            for (int i = 0; i < 256; i++, added++) {
                uint64_t key = mix(++state) % keys;
                table.add(key, 1);
                made += mix(key);
            }
        if (pthread_barrier_wait(&barrier)) ended = Clock::now();
        for (uint64_t key = me * share; key < (me + 1) * share; key++) made -= mix(key) * add_alone(table, key, 0);
        all_added += added, balance += made;
    };
    std::vector<std::thread> team;
    for (uint64_t me = 0; me < threads; me++) team.emplace_back(work, me);
    for (std::thread &it : team) it.join();
    double took = std::chrono::duration<double>(ended - began).count();
    printf("%.0f accesses/s over %.1f s, %s\n", all_added / took, took, balance ? "WRONG" : "right");
    return balance != 0;
}

int main(int argc, char **argv) {
    std::string way = argc == 5 ? argv[1] : "";
    auto *chosen = way == "chains" ? &run<Chains> : way == "shards" ? &run<Shards> : way == "cuckoo" ? &run<Cuckoo> : nullptr;
    if (chosen) return chosen(atol(argv[2]) << 20, atol(argv[3]), atof(argv[4]));
    fputs("usage: maps chains|shards|cuckoo MEBIBYTES THREADS SECONDS\n", stderr);
    return 2;
}
