//! A machine with one flat piece of memory, a clock that moves only in sleeps, and an origin that
//! holds at most one signal.

use std::time::Duration;

use tessellate_types::{
    Addr, CpuModel, JobTime, Mapping, Marks, Prot, Region, Span, Tid, Usage, VectorState,
};

use crate::calls::{Call, Caller, Layout, ProcessCall, Reply, SigAction, SigInfo, Taken};
use crate::{Cluster, Errno, Interrupted, Machine, Place, Thread, WaitEnd};

pub const MEMORY_END: u64 = 0x1_0000;

pub struct Fake {
    cluster: Cluster,
    memory: Vec<u8>,
    pub now: JobTime,
    /// The next wait is interrupted after this long.
    pub interrupt_after: Option<Duration>,
    pub vectors: VectorState,
    pub warnings: Vec<String>,
    pub woken: Vec<Addr>,
    pub has_ended: bool,
    pending: Option<(SigInfo, SigAction)>,
    is_poked: bool,
}

impl Fake {
    pub fn new() -> Fake {
        let (cpu_model, realtime_at_zero) = (CpuModel::default(), Duration::ZERO);
        Fake {
            cluster: Cluster {
                cpus: 1,
                memory_bytes: 0,
                most_threads: u32::MAX,
                most_children: u32::MAX,
                most_descriptors: u64::MAX,
                limits: Vec::new(),
                cpu_model,
                realtime_at_zero,
                allows_refusals: false,
                counter: Default::default(),
                has_allocator: false,
            },
            memory: vec![0; MEMORY_END as usize],
            now: JobTime(0),
            interrupt_after: None,
            vectors: VectorState::initial(),
            warnings: Vec::new(),
            woken: Vec::new(),
            has_ended: false,
            pending: None,
            is_poked: false,
        }
    }

    pub fn send(&mut self, signal: i32, action: SigAction) {
        self.pending = Some((SigInfo::from_kernel(signal), action));
        self.is_poked = true;
    }

    fn bytes(&mut self, at: Addr, len: usize) -> Result<&mut [u8], Errno> {
        let rest = self.memory.get_mut(at.0 as usize..);
        rest.and_then(|rest| rest.get_mut(..len)).ok_or(Errno::EFAULT)
    }
}

macro_rules! unused {
    ($($name:ident($($argument:ty),*) -> $result:ty;)*) => {$(
        fn $name(&mut self, $(_: $argument),*) -> $result {
            panic!(concat!("no test expects ", stringify!($name)))
        }
    )*};
}

impl Machine for Fake {
    fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    fn current_cpu(&self) -> u32 {
        0
    }

    fn warn(&mut self, text: &str) {
        self.warnings.push(text.to_owned());
    }

    fn read(&mut self, from: Addr, into: &mut [u8]) -> Result<(), Errno> {
        self.bytes(from, into.len()).map(|bytes| into.copy_from_slice(bytes))
    }

    fn write(&mut self, to: Addr, bytes: &[u8]) -> Result<(), Errno> {
        self.bytes(to, bytes.len()).map(|place| place.copy_from_slice(bytes))
    }

    fn compare_exchange(&mut self, word: Addr, expected: u32, new: u32) -> Result<u32, Errno> {
        let machine: &mut dyn Machine = self;
        let found = machine.read_value(word)?;
        machine.write_value(word, &if found == expected { new } else { found }).and(Ok(found))
    }

    fn futex_wait(
        &mut self,
        _: Addr,
        _: u32,
        _: u32,
        deadline: Option<JobTime>,
    ) -> Result<WaitEnd, Errno> {
        Ok(self.sleep_until(deadline).map_or(WaitEnd::Interrupted, |()| WaitEnd::TimedOut))
    }

    fn futex_wake(&mut self, word: Addr, _: u32, _: u32) -> u32 {
        self.woken.push(word);
        1
    }

    fn now(&self) -> JobTime {
        self.now
    }

    fn sleep_until(&mut self, deadline: Option<JobTime>) -> Result<(), Interrupted> {
        if let Some(delay) = self.interrupt_after.take() {
            self.now = self.now + delay;
            return Err(Interrupted);
        }
        self.now = deadline.expect("the thread would sleep for ever");
        Ok(())
    }

    fn thread_cpu_time(&self) -> Duration {
        Duration::ZERO
    }

    fn vector_state(&self) -> VectorState {
        self.vectors.clone()
    }

    fn set_vector_state(&mut self, state: &VectorState) -> Result<(), Errno> {
        self.vectors = state.clone();
        Ok(())
    }

    fn take_poke(&mut self) -> bool {
        std::mem::take(&mut self.is_poked)
    }

    fn call(&mut self, _: Caller, call: Call) -> Reply {
        Reply::Process(match call {
            Call::Process(ProcessCall::Take { allowed, .. }) => {
                let signal = self.pending.take_if(|(info, _)| allowed.contains(info.signal));
                let left = self.pending.iter().map(|(info, _)| info.signal).collect();
                Taken { signal, left, errand: None }.into()
            }
            Call::Process(ProcessCall::UseAction(_)) => SigAction::DEFAULT.into(),
            Call::Process(ProcessCall::Fork { .. }) => Tid(2).into(),
            Call::Process(ProcessCall::ExitThread(_) | ProcessCall::ExitProcess(_)) => {
                self.has_ended = true;
                ().into()
            }
            Call::Process(ProcessCall::LeaveLocks(_)) => ().into(),
            Call::Process(ProcessCall::Terms(_)) => crate::calls::MemoryTerms::default().into(),
            Call::Process(ProcessCall::ThreadGone) => false.into(),
            call => panic!("no test expects {call:?}"),
        })
    }

    /// Asked at exit, for shared files to save.
    fn regions(&mut self, _: Span) -> Vec<Region> {
        Vec::new()
    }

    fn job(&mut self) -> &mut dyn Machine {
        self
    }

    unused! {
        halt(&str) -> !;
        map(Place, u64, Mapping) -> Result<Addr, Errno>;
        unmap(Span) -> ();
        protect(Span, Prot) -> Result<(), Errno>;
        mark(Span, Marks, Marks) -> ();
        discard(Span) -> ();
        move_touched(Span, Addr) -> Result<(), Errno>;
        heap() -> Span;
        set_heap(Span) -> ();
        futex_requeue(Addr, Option<u32>, Addr, u32, u32) -> Result<u32, Errno>;
        yield_now() -> ();
        usage() -> Usage;
        spawn(Thread, VectorState, u64) -> ();
        begin_fork() -> Result<(), Interrupted>;
        end_fork(&[Region]) -> ();
        snapshot(&[Span]) -> Layout;
        call_blocking(Caller, Call) -> Result<Reply, Interrupted>;
    }
}
