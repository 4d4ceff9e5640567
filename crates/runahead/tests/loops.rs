//! Compiled loops, run against a memory in which only their table is present.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use tessellate_runahead::{Interpreter, Paged, Pages, Present};
use tessellate_types::{Access, Addr, Extent, PAGE_SIZE, PageSet, Registers};

const CODE: u64 = 0x100_0000;
/// As after a call, since a vector on a misaligned stack would trap.
const STACK: u64 = 0x80_0000 - 8;
const TABLE: u64 = 0xc0_0000;
const ENTRIES: u64 = 100;

/// Where an entry of the table points. There is no pattern for a history of addresses to find.
fn object(entry: u64) -> u64 {
    (1 << 32) + entry * 37 % ENTRIES * (3 << 20)
}

#[derive(Clone)]
struct Words(BTreeMap<u64, u64>);

impl Paged for Words {
    fn present(&mut self, extent: Extent) -> Present {
        let pages = if extent.span().start.0 < object(0) { PageSet::ALL } else { PageSet::EMPTY };
        Present { held: pages, writable: pages, readable: pages }
    }

    fn read(&mut self, line: Addr, into: &mut [u8; 64]) -> bool {
        for (word, addr) in into.as_chunks_mut().0.iter_mut().zip((line.0..).step_by(8)) {
            *word = self.0.get(&addr).copied().unwrap_or(0).to_le_bytes();
        }
        true
    }
}

/// The first function comes first.
fn compile(source: &str, level: &str) -> Vec<u8> {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("a.c"), source).unwrap();
    let script = format!(
        "cc {level} -c -fno-toplevel-reorder -fno-reorder-functions -fno-reorder-blocks-and-partition \
         -fno-stack-protector a.c && objcopy -O binary -j .text a.o a.bin"
    );
    let status = Command::new("sh").args(["-c", &script]).current_dir(dir.path()).status();
    assert!(status.unwrap().success());
    std::fs::read(dir.path().join("a.bin")).unwrap()
}

fn finds(source: &str, access: Access, pages: std::ops::Range<u64>) {
    finds_after(0, source, access, pages);
}

/// After some earlier runs, one ahead of `f(table, entries)` must find just these pages of each object.
fn finds_after(earlier: u32, source: &str, access: Access, pages: std::ops::Range<u64>) {
    for level in ["-O0", "-O2"] {
        let mut code = compile(source, level);
        code.resize(code.len().next_multiple_of(8), 0);
        let code = code.as_chunks().0.iter().map(|bytes| u64::from_le_bytes(*bytes));
        let table = (TABLE..).step_by(8).zip((0..ENTRIES).map(object));
        let words = Words((CODE..).step_by(8).zip(code).chain(table).collect());
        let registers =
            Registers { rip: CODE, rsp: STACK, rdi: TABLE, rsi: ENTRIES, ..Registers::default() };

        let mut interpreter = Interpreter::new().unwrap();
        for _ in 0..earlier {
            interpreter.start(&registers, Pages::new(words.clone())).advance(150_000);
        }
        let mut run = interpreter.start(&registers, Pages::new(words));
        run.advance(150_000);
        let found: BTreeSet<_> = run
            .peek()
            .misses()
            .flat_map(|it| it.pages.slots().map(move |slot| (it.extent.page(slot).0, it.access)))
            .collect();
        let of = |entry| pages.clone().map(move |n| (object(entry) / PAGE_SIZE + n, access));
        let expected: BTreeSet<_> = (0..ENTRIES).flat_map(of).collect();
        assert!(found == expected, "{level}: {} pages, not {}", found.len(), expected.len());
    }
}

#[test]
fn a_load_that_a_store_follows_asks_for_ownership() {
    let source = "void f(long **t, long n) { for (long i = 0; i < n; i++) *t[i] = *t[i] * 3 + 1; }";
    finds(source, Access::Write, 0..1);
}

#[test]
fn a_loop_whose_end_is_unknown_is_left() {
    let source = "long f(char **t, long n) {
        long sum = 0;
        for (long i = 0; i < n; i++) for (char *p = t[i]; *p; p++) sum += *p == 'a' ? 7 : *p;
        return sum;
    }";
    finds(source, Access::Read, 0..1);
}

/// Interpreting every turn would take 5 million instructions.
#[test]
fn a_counted_loop_is_cut_short_and_its_whole_slice_is_found() {
    let source = "static int hash(int);
    long f(int **t, long n) {
        long sum = 0;
        for (long i = 0; i < n; i++) for (long j = 2100; j < 7000; j++) sum += hash(t[i][j]);
        return sum;
    }
    __attribute__((noinline)) static int hash(int x) { while (x & 1) x = x / 3; return x; }";
    finds(source, Access::Read, 2..7);
}

#[test]
fn a_guess_that_leads_nowhere_is_taken_back() {
    let source = "void f(long **t, long n) {
        for (long i = 0; i < n; i++) if (__builtin_expect(*t[i] == 5, 1)) __asm__(\"syscall\");
    }";
    finds(source, Access::Read, 0..1);
}

#[test]
fn a_call_through_an_unknown_pointer_is_passed_over() {
    let source = "void f(void (***t)(void), long n) { for (long i = 0; i < n; i++) (*t[i])(); }";
    finds(source, Access::Read, 0..1);
}

/// Its loop is longer than a fruitless one may be, and it undoes itself only if every turn is made.
#[test]
fn an_address_that_is_hashed_in_vectors_is_found() {
    let source = "typedef unsigned long pair __attribute__((vector_size(16)));
    long f(unsigned long *t, long n) {
        long sum = 0;
        for (long i = 0; i < n; i++) {
            pair p = {__builtin_bswap64(t[i]), i};
            for (int j = 0; j < 32; j++) p = p << 2 | p >> 62;
            sum += *(long *)__builtin_bswap64(p[0]);
        }
        return sum;
    }";
    finds_after(1, source, Access::Read, 0..1);
}

#[test]
fn a_guess_that_divides_by_zero_is_taken_back() {
    let source = "long f(long **t, long n) {
        volatile long sum = 0;
        for (long i = 0; i < n; i++) if (__builtin_expect(*t[i] == 5, 1)) sum = n / sum;
        return sum;
    }";
    finds(source, Access::Read, 0..1);
}
